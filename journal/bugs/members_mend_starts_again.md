# The copy that mends a member starts again

**Found by** a reader of the code of a member's copy.

**How it showed.** A standby mends 10 MB of damaged leaves while its group takes commits. After a stall of 2 s halfway, or a switchover, it had received 14 MB and mended nothing. It now needs 10.

**Cause.** There were two.

- After 750 ms of silence, or with another primary, the standby gave up the refill so that it could take over. It then applied the entries that had waited, and a commit discards the staged tree.
- A refill that did go on was not given the list of damage, so its floors stayed 0 on the damaged ranges that it had already built. This was read in the code, and not run apart from the first.

**Fix.** The refill lasts until the member wins an election, or the primary begins to seek an heir, or [it stands still](mend_that_cannot_end_freezes_the_standby.md). With another primary, the next refill begins with no entry applied between.
Entries that wait for a refill no longer count as a disk that does not answer, which would have kept the member from standing. The floors take the damage, as a follower's do.

**What it costs.** A standby that loses its primary in the middle of a mend shows the version from before the mend for up to 10 s more. If it takes over, it applies the waiting entries after
the election, and not just before. That was not timed.

**That left a restart,** a takeover and a silence of 10 s, each of which lost the copy. It was the known issue `mend-starts-over`.

**The fix that replaced it.** A standby now asks the primary for one page at a time, through the `Mender` and the messages by which a primary asks its members. Each page is grafted and synced, so nothing that has come can be lost,
and entries are applied meanwhile. The rules above that held entries back are gone. A refill still mends all at once when an entry meets the damage, or when no page has come for 10 s, as with a large value on a slow link.

| Option | Verdict |
|---|---|
| A staged tree that outlives commits | Not built. Each commit would have to be applied to it too. |
| Refills of a few hundred pages each | Not built. Each costs the primary a checkpoint, and one damaged page high in the tree is still all or nothing. |
| **A page at a time** | Kept. It costs a round trip and a sync for each: 3,300 leaves took 26 s on a busy machine, where their link needs 10. |

Its first runs fetched an eighth of the pages twice. A review of the damage takes long, and put back the pages that had been mended meanwhile.

**Wrong guess.** The first script sent its load into a damaged leaf. That member cannot apply at all, and takes another path.

**Tests.** In `tests/faults/members`: `silence_restarts_a_members_mend.py`, `change_of_primary_restarts_a_members_mend.py`, and `restart_begins_a_members_mend_again.py`.
`member_takes_over_in_the_middle_of_its_mend.py` guards what the old rule was for, and passes with either.
