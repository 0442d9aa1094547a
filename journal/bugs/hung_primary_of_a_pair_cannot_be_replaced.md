# A pair's primary with a hung disk could not be replaced

- **Found by** a check of the promises, before any release.
- **How it showed.** It took no commit. `takeover` on the standby was refused since it answered, and `switchover` since it could not sync.
- **Cause.** It kept asking for promises, and could not give way, as that needs its own vote on its disk.
- **Fix.** A standby that has been told to take over stops answering a primary that says it cannot go on.
- **Test.** `tests/faults/group/hung_primary_of_a_pair_cannot_be_replaced.py`.
