# A replaced member of a pair took over

- **Found by** two checks, before any release.
- **How it showed.** A standby was cut off, and a new machine of its name confirmed commits. `takeover` on the old one ended with 0, and lacked them all.
- **Cause.** Its own log still had it confirmed. The primary's refusal then named the committed version, but a change of seat makes none.
- **Fix.** The refusal names the committed entry. A new address gets such a seat only after a takeover.
- **Test.** `tests/faults/group/replaced_member_takes_over.py`, and `Takeover.IsRefusedOnOneThatHasHeardThatItsCloneWentOn`.
