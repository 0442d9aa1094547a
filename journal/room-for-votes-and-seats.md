# Room for votes and seats

After a restart only a full house is a quorum, so a member whose disk another program had filled stopped the group
([the bug](bugs/restart_beside_a_full_disk_stops_a_group.md)). It must write its state and mark, the entries that it lacks, and a few that
confirm seats. In the script it lacked 9 MB, and under load it may lack all that 5.75 s bring.

| Option | Verdict |
|---|---|
| Count a member that voted and did not sync | It changes the quorum rule, and was not modelled. |
| Overwrite in place: two slots for the state and the mark, and a log that keeps its tail | No other program can take that room, and it works where root has filled ext4. It fails on copy-on-write file systems, and changes two formats and the recovery of torn writes. Not built; the better one for ext4. |
| A file of ballast beside each, cut when a write fails and grown again at once | Chosen. No format and no recovery changes. It fails where freed blocks are not handed back, and a fast filler can win the race. |
| Ballast for all that a member may lack | Hundreds of MB. |
| Mark a full member away at its first withheld entry | A standby that is short for a moment would lose its vote, and a failover its majority. |

So the two halves meet: the ballast carries 512 KiB of entries, and a member without room is marked away once it lacks 256 KiB.
When a seat is marked away is no part of the safety argument; the steps and the trial entry are as before.

**Who may use it.** The first idea was "any entry without commits". But each conflict makes such an entry, so clients would drain it, and a trial entry would no longer
find a full disk. And a vote queues behind a commit that does not fit, so commits must sometimes use it. The primary therefore says when a term or a confirmation
waits for that member (`Roster::waits_for`), and a member adds the case that it owes a promise.

**What went wrong on the way.**

- A partial refill was not synced, so each power loss gave some ballast to the filler. The unit test ran out within 20 starts.
- "taking commits again" came every 5 s. Each failed copy cleared the applier's trouble, the standby took itself to be applying, and so stopped saying that it had no room.
- Seeds 106 and 169 hung a commit with both standbys full, and passed once that was mended. That proved nothing: a line of debugging had changed their course, and seed 1021 hung later.
  Its trace and that of 106 show the primary slowing commits for a member with no room, and with that alone mended 1021 passes.
- `Takeover.EndsOnTheChosenMemberThoughAnotherHoldsMore` failed under one timing, and under none of 120 others. One standby did not hear the other for 5 s after a partition. By reading, a simulated dial
  into a partition is never repeated, and `Peers::deliver` cancels the early redial when the other side is heard. No disk was full. [That was the cause](bugs/member_stays_unheard_after_a_partition.md).

**What is left.** A pair cannot mark a seat away, so a large commit that was admitted on a stale report of room stays in one log alone. Three have that gap only until the seat is away.
Dropping the entry needs proof that it was never committed, which a full house with one suspect seat cannot give.
So commits wait for room, or for `takeover --force`. Reads need not: the member that won the term shows its store as a standby would, which promises only that no version goes back.
