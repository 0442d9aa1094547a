# A clone with the same name answers for its twin

- Found by: the manual, which admitted it.
- Showed: exit 0, and a confirmed commit is lost.
- Cause: both machines have the same bytes, name and address.
- Fix: none is possible. The clone is byte for byte the follower that was cut off at the time of the image, and that promotion must pass.
- Closed in 0.4.0: followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- Test: `tests/faults/pair/namesake_clone_answers_for_its_twin.py`.
