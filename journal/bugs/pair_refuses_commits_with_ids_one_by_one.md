# A full pair refuses commits with IDs one by one

- Found by: the tester of the fixes about room. It is older than those.
- Showed: the primary's disk is full, and syncs take 10 ms. The last `NOSPACE` came after 10 s with 200 clients, and 20 s with 400. Without IDs, or on a single primary, it takes 0.6 s.
- Cause, by reading: a rehearsal refuses only its batch's first commit. If that has an ID it proposes an empty entry, since only a quorum can tell that the answer is not stale, and the next waits for that.
- Fix: the next rehearsal waits only for entries that have edits, so many refusals share a sync.
- Test: `tests/faults/full-disks/pair_refuses_commits_with_ids_one_by_one.py`.
