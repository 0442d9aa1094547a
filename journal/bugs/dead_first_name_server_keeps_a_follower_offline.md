# A dead name server kept nodes apart

- Showed: a follower never came back, and a group never formed.
- Cause: look-ups ran one at a time, and each dial was dropped before its own ended.
- Fix: dials share a look-up, and a name's last answer serves meanwhile.
- Test: `tests/faults/surroundings/dead_first_name_server_keeps_a_follower_offline.py`.
