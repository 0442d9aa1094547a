# A restart beside a full disk stops a group

- **Found by** a record of clients under faults, before any release.
- **How it showed.** Another program fills one member's disk, and all restart before that member is away. All three ran and two had room, yet none committed or answered a read. A pair answered no read either. Nothing was lost.
- **Cause.** After a restart only a full house is a quorum, and it must sync the term's first entry. The full member could not write that, or lacked the entries before it, which the primary withheld. Marking it away is an entry too.
- **Fix.** [Room that is set aside](../room-for-votes-and-seats.md), and a seat that is marked away before it lacks more than fits there.
- **Still open.** More than 512 KiB of commits that arrive just as the disk fills.
- **Tests.** In `tests/faults/group`: `restart_beside_a_full_disk_stops_a_group.py`, `restarted_pair_with_a_full_disk_serves_nothing.py` and `restart_beside_a_full_member_that_lacks_a_commit.py`. `restarted_pair_whose_full_disk_lacks_a_large_commit.py` is expected to fail.
