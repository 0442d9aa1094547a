# A single primary refused a put just after a delete of everything

- Found by: a check of disks. 0.3.0 does the same.
- Showed: `NOSPACE`, a `DELRANGE` of all keys, and at once `NOSPACE` again.
- Cause: for half a second after a refusal no put waits. Only a group made an exception for a delete in between.
- Fix: the store notes when commits last dropped much, and `RoomWait` has the one rule. A flag in each commit's result failed in
  a pair, in 4 tries of 12: a rehearsal that surely fits leaves the delete's edits out.
- Test: `tests/faults/full-disks/put_just_after_a_delete_is_refused.py`.
