# A told follower that was put back confirms for the replaced primary

- **Found by:** a check of the core. A check of the changes to promotions found the form with `restore`.
- **Showed:** Version 4 was acknowledged by the old primary, and abandoned.
- **Cause:** What it had heard of the promotion goes back with the copy. It notices the copy, but keeps its id, so it still counts.
- **Tried:** A copy took a new id where commits wait for followers, and so was a newcomer. The script passed, as did 94 others and 1,000 seeds.
  Within ten minutes a check broke three plain uses with it. A site moved to new disks stayed fenced for good, since the primary waited for the old id.
  A moved depot stopped commits while a ship was at sea. A moved heir listed itself. `restore` also went around it. It was undone.
- **Why it stays:** Keeping the id and asking for an introduction would cure the first and the third, but not the second. To the old primary and to the follower,
  a depot that was moved while the others are away looks just like one that was put back while the others follow a new primary. One must wait for the other to be safe.
- **Closed in 0.4.0:** followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Tests:** `tests/faults/pair/told_follower_put_back_confirms_again.py`, `tests/faults/pair/told_follower_put_back_and_restored_confirms_again.py`.
