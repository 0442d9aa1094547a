# The only follower's clone confirms under another name

- Found by: a check of the changes to promotions.
- Showed: exit 0, and a confirmed commit is lost. 0.2.0 does the same.
- Cause: with no other follower to hear of the new name, it counts at once.
- Fix: none that keeps plain use. The primary sees what it would if its only follower had a new host name. Waiting for the old name, which never returns then, would stop all commits after such a restart.
- Closed in 0.4.0: followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- Test: `tests/faults/pair/standby_and_its_clone_take_turns.py`.
