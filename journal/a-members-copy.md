# A member's copy

A copy lost its progress to any stall, was sent many times over a slow link, and made the primary keep up to 1 GiB of entries in memory.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is progress kept? | In the follower's `StagedBody`, saved after each piece. Floors let any primary go on from it. | In memory: a restart loses it. |
| Is a late piece lost? | A notice behind it on the same link tells. | A longer timeout fits no link. The state of the sender's link misses a piece that the receiver dropped. |
| What if the log passes a refill? | Another follows at once, and the IDs wait for the last. A primary that is alone keeps to half of its pace. | Reading old entries back from disk: a start loads them all, so the memory would only move. |
| Must a new pair wait for the IDs? | No. The member syncs entries meanwhile, as one that lost its IDs always could. | `IdExchange` holds all the records and two windows in memory, about 700 MB. |

I first kept a fixed twice the usual entries. Then a scaled-down simulation never caught up, since the shortest refill outlasted them. So the amount still grows, up to a limit in bytes.

**What it costs.**

- A sync for each piece, and chunks of 128 KiB in place of 1 MiB. Neither was timed.
- Among three, a member whose link or disk is slower than a load that leaves no queue never catches up, as before. A burst that 1 GiB of entries would have covered now takes more refills.
- If a new pair's primary is lost before the IDs have come, a resend of a commit from before the founding gets `UNKNOWN`.

**The IDs** [go on too](bugs/copy_of_commit_ids_starts_again.md).

**A copy that mends damage** [goes on too](bugs/members_mend_starts_again.md), except after a restart or a long silence.
