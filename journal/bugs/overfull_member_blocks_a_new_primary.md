# A member with much to apply blocks a new primary

- **Found by:** `simulate group`, once it expected commits with a minority down for good.
- **Showed:** Two of three members ran, and the new primary never served.
- **Cause:** The other awaited a copy and took no more entries, not even the term's first. Without that the primary could not reach the version to copy.
- **Fix:** The limit on unapplied entries holds only while the primary serves, since until then it makes no commits.
- **Test:** `Quorum.AMemberThatAwaitsACopyWithMuchToApplyStillMakesANewPrimarysMajority`.
