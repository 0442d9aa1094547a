# Survivors show one version and hold different commits

- **Found by:** a check of the operator's tools.
- **Showed:** After a lost majority the manual picked the survivor "with the highest version". Two showed the same one, only one had synced the last
  acknowledged commit, and the procedure then emptied its directory.
- **Cause:** `version` is what a member has applied, and a standby applies an entry only once a later message says so. Only the primary showed how
  far each had synced.
- **Fix:** Every member shows the term, number and version of its last synced entry, and the manual compares term and then number, as an election does.
  The synced version alone would not do: a deposed primary's log can be longer and lack commits, and a revocation takes no version. A member that
  distrusts its files shows what they hold, since `restore` applies that. Of a damaged log it shows the part before the damage.
- **Test:** `tests/faults/group/survivors_show_one_version_and_hold_different_commits.py`, which follows the manual's rule and so now compares the
  new fields, and `survivors_differ_by_a_revocation.py` beside it.
