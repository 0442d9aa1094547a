# A restart beside a full disk stops a group (open)

- **Found by** a record of clients under faults, before any release.
- **How it shows.** Another program fills one member's disk, and all restart before that member is away. All three run and two have room, yet none commits or answers a read. A pair answers no read either. Nothing is lost, and room or `takeover --force` ends the wait.
- **Cause.** After a restart only a full house is a quorum, and it must sync the term's first entry. The full member cannot write that, or lacks the entries before it, which the primary withholds. Marking it away is an entry too.
- **Not done.** A file of ballast would carry a vote and a config, but not the withheld entries, and whatever filled the disk can take the room first. Counting a member that has voted without syncing changes the rule for a quorum, so it needs the model first.
- **Tests.** `tests/faults/group/restart_beside_a_full_disk_stops_a_group.py` and `restarted_pair_with_a_full_disk_serves_nothing.py`, both expected to fail.
