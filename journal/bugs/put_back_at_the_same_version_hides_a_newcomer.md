# A follower put back at the same version hid a newcomer from `promote`

- Found by: arguing the rule for promotions.
- Showed: only in a simulated test. `promote` did not ask a newcomer that had confirmed commits.
- Cause: the depot that had introduced it got no commit afterwards, so its old copy had an old list but the witness's version.
- Fix: the witness also notes the last synchronous list saved, and an older one counts as none.
- Test: `Succession.NorOneThatWasPutBackToTheSameVersionAndAnOlderList`.
