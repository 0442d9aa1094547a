# A put that could never fit held up a pair for 3 s at a time

- Found by: a check of disks, which saw `NOSPACE` take 3.0 s in a group and 0.5 s on a single primary.
- Showed: beside a client that kept sending such a put, another made 43 commits in 6 s, and 3 if each had a small `DELRANGE`.
- Cause: room counted as coming while a short standby had any entry left to apply, and empty ones keep coming. Also, every
  range delete, however small, made the primary forget its last refusal.
- Fix: only unapplied versions count. Only a commit that the policy says frees much ends a refusal, and it gives hope for 3 s by itself.
  The other client then made 327 and 617 commits.
- Test: `tests/faults/full-disks/hopeless_put_holds_up_a_pair.py`.
