# A returning member advises force

- **Found by:** starting a pair's old primary out of reach of the one that had taken over.
- **Showed:** Its status advised `takeover --force` on itself, which makes a second primary.
- **Cause:** The advice went by what would win, and put the condition in a clause.
- **Fix:** If the silent member could have gone on alone, status says that first and names no command. Only a refused `takeover` names `--force`, with what the operator must know.
- **Test:** `Takeover.ByForceIsNotAdvisedToOneThatMayHaveBeenPassedOver`.
