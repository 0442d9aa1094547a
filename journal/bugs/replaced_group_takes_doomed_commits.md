# Replaced group takes doomed commits

- **Found by:** a check of the group.
- **Showed:** Each member of a replaced group acknowledged commits in turn, and fenced ones answered reads.
- **Cause:** A member did not wait for the roll call, ignored proof until it led, and kept its fence to itself.
- **Fix:** It waits, keeps what followers show it and judges that before its first commit, and sends its fence to the others. A fenced member answers `FENCED`.
- **Test:** `tests/faults/group/replaced_group_takes_doomed_commits.py`, `tests/faults/pair/replaced_pair_takes_doomed_commits.py`, `Group.APromotedFollowerFencesEveryMember`.
