# Dividing `Store` and `Uplink`

**Problem.** Both classes were split over files, but any function could change any field. `Store` had nine jobs behind one `Impl`, and `Committer`
also replayed the log and made steps, grafts and labels. "Copy" and "mark" each had several meanings.

| Count | 0.3.0 (bd0e122) | Before this change | After |
|---|---:|---:|---:|
| Public functions of `Store` | 63 | 68 | 26, of which 9 return a part |
| Fields of `Uplink` | 51 | 44 | 22, of which 12 are parts |
| Lines of `committer.cpp` | 525 | 647 | 299 |
| Structs whose name ends in `Mark` | 8 | 3 | 2, both for a member's mark |
| Kinds of file, counted as distinct `TIDE....` magic words | 19 | 23 | 23 |
| Fleet frames | 36 | 46 | 46, of which 4 are kept only for 0.3.0 |
| Group messages | 15 | 19 | 19 |

Files and messages are a miss. Two files of commit IDs went, but slices, the archive, budgets and the inbox brought six.

| Option | Verdict |
|---|---|
| Narrow interfaces over the one `Impl` | Not built. The count of functions falls, and the state stays shared. |
| **Parts that own their fields, over a core of what all of them need** | Chosen. `StoreCore` has the files, the tip and the two shared locks. The parts of `Uplink` share the call and the source's last pulse. |
| Callbacks between the parts of `Uplink` | Not built. A part that would drop the source returns false instead, so only `Uplink` ends a link. |
| One protocol for repairs, and one for bulk copies | Not built. Nodes of 0.3.0 know only the present messages, so a common one would stand beside them for a release. |

A member's copy is now a **refill**, and a list's mark its **revision**. A copy is a duplicate: of a body, a page or a directory.

## Showing that nothing changed

The simulator prints the sum of some 200 counters over its seeds, and any change in the order of events moves them. They were compared over 530 seeds
of all five kinds, and differed after both changes, with no seed failing.

| Change | Wrong guesses | Cause |
|---|---|---|
| `Uplink` | The order in which a destructor closes links; maps keyed by pointers | A refusal without a position no longer calls `newest()`. That takes a lock, and the simulator may switch threads at every lock. With the call put back 527 seeds matched, and the other three first differ where it then ran twice. |
| `Store` | A discarded step now clears its flag under the lock | The scrub's note is now read after the replay. With the old order put back, every sum matched. |

Guessing was slow. What worked in a minute was to log the caller of each lock in both programs, for one seed, and read the first line that differs.
