# A region's copy from last month made the budget forget this month's bytes

- **Found by:** a tester, as a lead from reading.
- **Showed:** In a unit test, `followers` dropped a region's count for this month when its directory was put back from a copy with a larger count for last month.
- **Cause:** Only a count that fell was taken for a loss.
- **Fix:** So is a month that goes back across a restart.
- **Test:** `MonthCounts.ACopyFromLastMonthForgetsNothingOfThisOne`.
