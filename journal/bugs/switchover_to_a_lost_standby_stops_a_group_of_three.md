# A switchover to a lost standby stopped a group of three

- Found by: the tester of faults that other systems had.
- Showed: The primary stepped down for a standby that had just gone silent, and nobody took a commit in 40 s.
- Cause: It went by the standby's last answer. Without etcd it could then win again only with every member's vote.
- Fix: A successor must have answered since the request, which costs up to a heartbeat before commits are held. If it is lost even so, a quorum can elect the old primary again, until an entry of a later term arrives.
- Test: `tests/faults/members/switchover_to_a_lost_standby_stops_a_group_of_three.py`. `tests/e2e/test_group_status.py` loses it while its answers are on their way.
