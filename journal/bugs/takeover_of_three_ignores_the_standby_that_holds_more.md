# Takeover of three ignores the standby that holds more

**Found by** the tester of pairs and groups.

**How it showed.** C was away, B was cut off, and A took over and got C back. After A died, a plain `takeover` on B exited 0 without 200 commits that C held.

**Cause.** Two present seats counted as a pair. B kept that config, and with it the right to go alone, however long A and C had had their majority back.

**Fix.** `may_go_alone` counts seats. The first takeover now needs `--force` and C, and the second is refused. See [the design](../a-seat-belongs-to-a-directory.md).

**Test.** `tests/faults/seats/takeover_of_three_ignores_the_standby_that_holds_more.py`. `FaultTable.OneOfThreeIsToldToTakeOverAfterAnother` runs it in the simulator.
