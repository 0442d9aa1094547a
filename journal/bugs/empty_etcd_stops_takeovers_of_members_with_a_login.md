# An empty etcd stopped the takeovers of members with a login

- Found by: the tester of known bugs.
- Showed: After etcd came back empty, nobody took over from a killed primary.
- Cause: "authentication is not enabled" was taken for a failure.
- Fix: The member then calls without a token, as etcdctl does.
- Test: `tests/faults/members/empty_etcd_stops_takeovers_of_members_with_a_login.py`.
