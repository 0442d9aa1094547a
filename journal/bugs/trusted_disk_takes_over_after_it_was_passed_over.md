# Trusted disk takes over after it was passed over

**Found by** the tester of the safety of groups.

**How it showed.** With `--trust-disk`, a restarted member that had been passed over took a plain `takeover`, and lacked 201 commits. No disk was old.

**Cause.** The option let any run count as the confirmed one, and that is all that going alone asks for.

**Fix.** The mechanism is deleted. The option only prints that it has no effect, so that an unchanged config file does not stop a rolling upgrade.

**Test.** `tests/faults/seats/trusted_disk_takes_over_after_it_was_passed_over.py`.
