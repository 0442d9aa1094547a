# A primary mends its own log

**Problem.** Three reproductions at dc0b825. One bad byte in the middle of a killed primary's log stopped it from
starting, and the `restore` that it advised dropped the later commits from the whole fleet. So did a leaf that rotted under
its cached copy. One bad byte in the last record, after a power loss, passed for a torn write: an acknowledged commit
vanished and its version went to the next.

[An earlier entry](repairs-in-the-log.md) said that fetching the page at recovery would not do, since followers have dropped
it. That was the wrong question. A follower that has dropped the page has the *result* of the commit that needs it, and
the replay can go on from there. One that lacks the result still has the page.

## The last record

No evidence on the disk separates a last record that rotted from one that was torn, without a second sync for each commit.

| Option | Why not, or why |
|---|---|
| A mark written after each sync | It is lost in the same power loss as the witness's last write. |
| Call a record damaged if one byte explains its CRC-32C | A torn record of n bytes passes by 255n in 2^32: one in 4,000 at 4 KiB, a quarter at 4 MiB. Each would need an operator. |
| Parity for a whole sector, after the last record | It needs a second block in some writes, and must cover every record that is not yet proven synced. A bad sector mostly gives a read error, which is seen already. |
| A CRC-64 after each payload, to correct up to four bytes (ed67606) | Chosen. 8 bytes a record. It also mends the middle of the log, and a primary with no follower. |

Only the last was built. What it cannot correct is sought from the fleet for 1.5 s, and then given up with its versions.

## Versions that are given up

A jump was the mechanism at hand, but a jump tells followers to abandon what they hold, and a primary that was rolled back
as a whole machine looks just like one that lost power. So a skip is an epoch of its own, which abandons nothing.
Its size comes from the tail's bytes. A fixed 2^30 would put the version 18 minutes ahead of the clock after a recent
promotion, and the next promotion would be refused for that long.

The skip is noted in the witness before the log is cut. In the log itself there is a moment with neither the tail nor the note, and a
checkpoint needs room that a full disk lacks.

## Getting the delta

Dialling relays, as a promotion does, needed no new frame, but most followers have no address. They all call the primary,
so it asks over the caller's link, one chunk a request. The delta is staged, not held in memory, since it is as large as the log.

The header could have named the record after the hole as the log's start. Passing over covered records instead keeps their commit IDs,
across a crash too. My first version left the hole in the log until the next checkpoint, where `verify` found it.
