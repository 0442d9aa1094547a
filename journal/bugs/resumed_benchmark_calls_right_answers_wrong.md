# A resumed benchmark called right answers wrong

- **Found by** the tester of a large fleet.
- **Showed** as about 300 wrong answers in `returns --loaded --skip`, from a ship that rightly served its old version.
- **Cause:** the ledger dated every write of the earlier run at the present version, and so expected nil at any older one.
- **Fix:** the ledger knows where its knowledge begins. Older answers are counted apart. Their versions cannot be worked out, since a primary skips at each start.
- **Test:** `checks/resumed_benchmark_calls_right_answers_wrong`, `LedgerTest.VersionsOfAnEarlierRunAreNotJudged`.
