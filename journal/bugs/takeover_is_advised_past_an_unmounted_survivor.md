# Takeover is advised past an unmounted survivor

**Found by** the tester of the fixes to groups.

**How it showed.** A pair's survivor made 200 commits alone, and rebooted with its volume not mounted. The other member heard it, and yet advised and took a plain `takeover`.

**Cause.** A caller told only the version in its store, which was empty. Its witness knew better.

**Fix.** It also tells what its witness has shown. If that is past the other's log, status says to bring the directory back, and only `--force` goes on without it.

**Test.** `tests/faults/seats/takeover_is_advised_past_an_unmounted_survivor.py`.
