# One policy for the disk's room

**Problem.** [One room](one-room.md) counted what a store keeps. But pins, spools, a member's entries and a follower's stall each asked the file system for themselves, and each had its own idea of whether a commit "could fit".
Five scripts showed them disagreeing: a pin ended for a commit that was refused all the same, or a commit was refused while a pin or applied entries kept its room. Three of those places also took an error for no room at all,
and every one took a size of 0 for a full disk, so a primary on `tmpfs` without a size refused its first commit.

`store/room_policy` now has every rule as a pure function. `Room` and `RoomKeeper` gather the facts, and `RoomWait` says how long a change has waited.

## When a pin ends

| Option | Verdict |
|---|---|
| If room, waste and all old versions would suffice (before) | A commit of 24 MB ended a pin of 2 MiB and was refused. The cleaner returns only a part of the waste. |
| Estimate that part | Not built. Too high ends pins in vain, and too low refuses commits. |
| Let a commit for which a pin has ended dip into the reserve | Not built. The reserve is what gets a full node out. |
| **Let all else give way first, and then compare the room that is really there with what the pin alone keeps** | Kept. No estimate decides. |

That needs to know who keeps a segment. Each waits with the newest snapshot that reaches it, and the oldest follows from when it was made, so a segment is free once that run of versions has gone.
The old rule ended the oldest pins, an eighth at a time, even if only a later one kept anything. A segment of an earlier run may be half empty, so the file is asked where its holes are.

The price: a commit waits a second for a pin where it waited a quarter. And if it needs both a pin's room and waste that the cleaner cannot reach while the pin lasts, it is refused.

## Entries

An earlier try dropped applied entries and gained too little. `Log::trim` removes only the files that were already unused at the call before, and never the last file. A short disk now trims twice, and leaves a large last file.
That try also forced lagging standbys into copies, so a primary keeps what they still lack.

A standby's share went from a quarter of the room to a sixteenth. Its entries help only after a takeover. There was a second reason: `commit_too_large_for_the_standbys_ends_the_primarys_pin` took it that 23 MB cannot fit
in 60. By my count it needs 74, so with a quarter to reclaim it would sometimes have fitted. [It came to fit all the same.](#a-commit-that-was-meant-not-to-fit)

## A group

| Option | Verdict |
|---|---|
| Ask the standby with the most room (before) | It may have nothing to give, while the other has a pin. |
| Ask all that are short | Not built. Two pins end where one would do. |
| **Members report free, spare and held room. The primary starts with all that could fit, and leaves out the dearest while a quorum remains.** | Kept. It takes the quorum as a predicate, so pairs and absent seats need no case. |

The spare figure is an estimate. So a pair's first pin ends only once the other member's spare room has really come back.

**What I missed:** a full pair took a delete of everything, and refused the small put behind it. The standby's offer was hopeless, so it was asked for nothing and had no reason to checkpoint.
A short standby is now told to checkpoint and clean all the same, and the commit waits while its room rises. A range delete also ends the half second after a refusal in which no put waits.

## A commit that was meant not to fit

`commit_too_large_for_the_standbys_ends_the_primarys_pin` began to fail, since its commit of 23 MB was taken. I sampled each member's files and free space every 40 ms during that commit, which needs about 74 MB.
Beside its 60 MB free, a standby had 4 to 7 MB of entries, up to 2 of waste, and 0, 8.6 or 17.2 in its store's log, by when it had last made a checkpoint. Since 229c510c it is told to make one, which frees that log.

| Program | Taken | Refused |
|---|---|---|
| Before 229c510c | 0 | 8, of which 6 with such a log |
| Before a5dcbb7e | 6, all with a log | 2, one with a log |
| a5dcbb7e | 3, all with a log | 5, none with a log |
| 13b9cd7b | 6, all with a log | 2, none with a log |

In the last six, the primary and a standby had over 74 MB free before the entry was written, and all three members applied it. After every refusal the pin lived. So the product is right, and the script's premise was wrong.
The guess that a5dcbb7e made it worse did not hold. In four of the six the primary's entries sufficed, and the pin ended just after the commit, with about 30 MB left free.

The new set-up bounds a standby's whole room before any data is written: 260 MB, less 85 of random values, against three copies of a commit of 60. The script asserts that bound.

| Set-up | Result |
|---|---|
| Only larger sizes | The logs grow too: a standby could free 85 MB. |
| Wait for the idle checkpoint before filling the disks | A member could still free 60 to 90 MB. |
| Bound the whole room; the primary has 115 MB and a pin of 85, or 105 and 75 | 0.3.0 failed in only 4 of 6 runs, and 0 of 6. It ends the pin only if the primary is the fullest member, and its free room and the pin suffice without its entries. |
| **The same with 125 and 85, and the standbys are squeezed for a while, so that they drop their entries** | Kept. 0.3.0 refuses the commit and ends the pin, 5 of 5. With 60 MB more on the standbys, today's program ends the pin for the commit and takes it, 3 of 3. |

## A file system that cannot say

| Option | Verdict |
|---|---|
| Take it for full (before) | One error ended pins and emptied the spools. |
| Keep the last answer for ever (the store, before) | The log then uses that room up, and none comes back. |
| Take it for endless at once | Not built. One error on a short disk would admit a commit that no checkpoint can save. |
| **Keep the last answer for 5 s, and then go by failed writes** | Kept. The same rule covers a quota, under which the answer is wrong. |

That alone kept no reserve, so commits filled such a disk for good. Now a ballast file holds it. I first grew the file in the upkeep, and the script failed on one
run of two: commits made some 20 MB of pages between two rounds. So it grows before each change. Taking its size for the disk's free space would need no probes, but
would run every large mount as if it were all but full.

## A large commit in a group's memory

One commit of 63 MB, and then six more, with `--max-buffer-mb 128` and `--cache-mb 16`. Growth of the peak in MB, from single runs:

| | Primary: first, seventh | Standby: first, seventh |
|---|---|---|
| Before | 385, 810 | 192, 328 |
| The logs write an entry from where it lies, and links cut it into pieces as they take them | 140, 521 | 131, 323 |
| An entry over 16 MiB goes once every seat has it | 135, 203 | 131, 201 |
| A single primary | 193, 202 | |

**Wrong guess: the script's one commit shows the peak.** It passed after the first step. A primary keeps four times the usual entries for a while after a member has joined, and those were the rest.
The sender's claim on `--max-buffer-mb` now lasts until the answer, where it ended with the rehearsal.
