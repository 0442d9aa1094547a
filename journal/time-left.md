# Why a follower is behind, and for how long

**Problem.** An operator saw `catching_up`, a lag that grew during every transfer, and a percentage that started again with each
transfer and fell when a transfer's size became known. Nothing said whether to wait or to buy a better link.

## The estimate

| Option | Why not, or result |
|---|---|
| Bytes left of the transfer, over the rate | Says nothing for live steps, and leaves out what is committed meanwhile. It remains as `at_least`. |
| How fast the lag falls | The lag rises throughout a transfer, so every long one reads as "never". |
| The transfer's time over the time that it covers, as a geometric series | Promises a tail from an idle primary, and calls one bulk commit hopeless. |
| **Versions gained against versions made** | One rule for steps and transfers. A transfer counts as the part of its versions that has arrived. |

The first three were rejected by reasoning, and not built. With the last, in `tests/fleet/outlook_test.cpp`, at 20 kB/s through a relay:

| Return after 10,000 changed keys | Forecast | Taken |
|---|---:|---:|
| Idle primary, asked after 15 s | 29.7 s | 28.9 s |
| 50 keys a second go on, asked after 20 s | 36.1 s | 40.4 s |

It runs short under load, because a later and shorter delta costs more for each version. It has not been measured at full size.

Versions differ in size, so a bulk load followed by small commits looks like a race that is being lost. `never` therefore needs two
versions reached while late. A skip in the numbers would look like a burst of commits, so a new epoch starts the averages again.

## Progress

A transfer's own percentage now only rises. Until its size is known it gives the last finished chunk, where it gave the end of the
present one. A catch-up is several transfers, though, so the page shows another figure: each moment takes the share
`passed / (passed + left)` of what remains. A worse forecast slows that, and cannot turn it back.

## The wire

0.5.0 ends a link at an unknown field, so outlooks go in a frame kind that wraps the report. It is sent only while some follower in the
report is late or out of budget, so a fleet in step pays nothing. A relay of 0.5.0 is sent the plain report.

## What the cause showed

The first run blamed the source for a 4 MB step on a link of 40 kB/s. The send window cuts such a step into parts, which did not count
as data, and the window's `Waiting` was taken for a source with nothing ready. An untied follower would have looked for another source.
Parts now count, and `Waiting` inside a frame only excuses the source.

Versions stand still during one long step, so it had no time left either. A part cannot gain a length, because of 0.5.0, but the step's
beginning gives the number of its chunks and the size of the present one. That is near enough, and needs nothing new on the wire.
