# Rollbacks and reboots

**Problem.** A follower whose volume is rolled back with its witness has the same bytes as after a power loss. It went by the primary's note, which trails, and which no file
or cut-off relay moves. In a tester's records, 24 of 66 steps back were never reported. With no link, none was until the link came.

**Rule.** A follower keeps its restore id across a start only if its machine's memory knows the witness to be the latest.

| Option | Verdict |
|---|---|
| Report before showing | No. A ship with no link must show what a file brings. |
| Always catch up before serving | No. A long delta would stop reads for hours. |
| Serve, and take a new id on finding itself behind the voucher | It leaves the time without a link. And a busy primary is always ahead, so it costs about as many ids as the next. |
| A new id at every start | Sound, but every restart of a process would cost its clients their copies. |
| The same, unless the machine's memory knows the witness to be the latest | **Chosen.** No snapshot of a volume brings `/dev/shm` back. |
| Also keep the id on catching up with a voucher within 1 s | Built first, and deleted: see below. |
| A boot id or a mount id in the witness | No. ZFS rolls back with neither changing. |
| A counter in a TPM | It would spare reboots too, but few ships and no containers have one, and it takes few writes. |

The note names both the old and the new record while the witness is written, so a kill in between costs nothing. It is not written until the run has its proof or its new id.

A new id used to be a record in the log, which dropped a half-received transfer and needed room. After every reboot that would have been a bug of its own. Now only the witness makes it durable.

## The wrong guess: a voucher as a bound

I took the primary's current version for an upper bound on all that a follower had shown. That of a rolled-back or replaced primary is none, so it needed an exception for a note in memory that contradicts it, and a
reboot erased the note. It also let a follower return to an id that it had left. And it seldom paid: a follower of a busy primary that was down for a reboot is not in step a second later.

Without it, each restore id belongs to one boot of one machine. So a volume that runs elsewhere does so under another id, and its return as it left is no step back under the first.

It also spared the id at an upgrade, since 0.4.0 leaves no note. Keeping it for that alone would have left the hole open for every image from before the upgrade, which is just when operators take one.

## A follower that is resumed with its memory

Its note in memory goes back with it, so only the primary can tell. But its TLS links cannot survive, so it asks for a voucher between any two links. Until the answer, its reports do not move the primary's note, which it compares
with how far it had got as it asked. A further note is of a life that it has forgotten. A later voucher must not replace the first as "current", or a follower would lose its id at each promotion.

| Would catch a life that no report told of | Verdict |
|---|---|
| Show a step only once the primary has noted it | No. It adds a round trip and a sync to all lag, and stops files and cut-off relays. |
| A new id whenever a heartbeat shows that its clocks stood still | [Built later](bugs/resumed_follower_finds_that_its_clock_lost_time.md). It misses a hypervisor that moves the clocks on, a primary that has restarted, and a loss within 2 s, plus a round trip, plus a fifth of the time since the primary's last answer. A longer pause of a machine costs an id. |
| A new id at every link | No. Ships lose theirs all day. |

## Members

A member shows nothing until it has caught up with a primary that has a majority, which is a true bound. Only a full disk makes it show what it has. It then follows the followers' rule, so members keep the note too.
Waiting until it had applied all that its seat had synced would have stopped reads on most full disks after a restart.

## A member's forgotten life

A member that catches up keeps its id, so a rollback with a reboot took it back to an id that it had left. And a standby that was resumed with its memory had nobody to tell it.

| Option | Verdict |
|---|---|
| A new id at each reboot, as on a follower | No. Members begin with one id, so every client of `CHANGES` would start from 0 at each failover, for ever. |
| A new id if the log confirms a run of its seat that it does not know | Written, and dropped. A power loss before that entry is synced looks the same. |
| **The config notes each name's highest restore id** | Chosen. It is exact. It is in the list of removed members, which 0.4.0 passes on. It costs one entry for each new id, made only while all that are present are confirmed and close behind. |
| **Each `Append` says how far that run has answered** | Chosen. A standby that does not recall that takes a new id. |
| The same for any run of its seat | Built first. A clone then cost its sound original the id, in the simulator and in a scenario. |
| The same, durably, so that a new primary knows it | Not built. A standby could show a version only after a quorum had noted that it may: a second round of syncs for each batch. |

### Under another primary

The primary kept the answers in its roster, so they ended with its term. The script for that has a twin, which is another run. A real image has the same run id, unless the process was restarted in the forgotten life.
A fix for the twin alone would have fitted only the script, so there are three parts.

| Part | Covers |
|---|---|
| Each `Append` has the other runs' answers, and each vote passes them on | The same run, while any voter has kept its memory. Rolling restarts keep it. |
| A new primary infers that a run had the last committed entry, if each config since needed it for every quorum | The same run in a pair, or beside a seat that is away, whoever has restarted |
| A member takes a new id if the log seats another run after its own | A forgotten restart, as when an image is taken before an upgrade. That was missed under the same primary too. |

The third was dropped before, since a clone costs its original the id. I now think that was wrong. An original that was silent while its clone held the seat has the same memory and gets the same messages as an image whose
machine had restarted. So one of the two must be misjudged, and a needless id is the lesser harm. It is narrower than the first try: a clone that is refused costs nothing, nor does a run from before this one was seated.
The simulator's rule that no member changes its id now excuses a member whose clone was fed by a primary, and one that began with such a member's id.

| Not chosen | Why |
|---|---|
| The answers in each `Appended`, not in votes | The resumed standby can catch up before the new primary has heard the other. |
| A new id for any standby that lacks a committed entry at a takeover | Under load most takeovers would cost one. |
| The answers in a config, every second | Configs go one at a time, and would hold up changes of seats. |

What is left needs the answers to be durable before a standby shows them, which is the second round of syncs above:

- A quorum could do without the run, and all the others have restarted together, or were out of touch.
- It synced no entry in the forgotten time, and only showed one that it had. Or that time was the primary's last moment, of which nobody else heard.
- The image is from before its run was seated, and the forgotten life is another run's.

## What it costs

- A follower takes a new id at each reboot, in each new container, and at its upgrade to 0.5.0. Its clients of `CHANGES` then start from 0. It takes no snapshot.
- So does a member that reboots and is kept from catching up by a full disk.
- Each write of a follower's or member's witness makes four more system calls on a tmpfs. I have not timed them.
- Each link costs a challenge and a voucher, about 150 bytes and one signature. A follower's own relay, which could falsify the note before, can now make it read that at any time.

## What is left

- A node that is resumed with its memory, until it has a link. For good, if no report of a follower's forgotten life reached the primary and its clock shows no loss beyond the margin, or in [a member's few cases](#under-another-primary).
- An id can come again [where nobody that the node meets has heard of the later](proofs-of-limits.md#a-restore-id-can-come-again), though no version goes back under it.
