# A pair as documented listened on loopback

- Found by: the tester of upgrades and monitoring.
- Showed: With Debian's `/etc/hosts`, the primary stayed `loading`, and said that the running standby had yet to start.
- Cause: The manual set `fleet-listen` to the machine's name, which resolved to 127.0.1.1.
- Fix: The manual listens on `0.0.0.0`, with `advertise`. A member whose name leads to loopback logs that, and says so in status while it has no majority.
- Test: `tests/faults/members/pair_as_documented_listens_on_loopback.py`.
