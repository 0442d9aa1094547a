# Which limits of history no design removes

Each proof has one form. Two runs leave a node with the same disk, memory, clock and messages, so it acts the same in both. A promise forces its hand in the first, and that act is the limit in the second.
All assume what a single primary is sold with: no third party, and no storage that a snapshot leaves out. The developer of these fixes wrote them. A second reader checked them, and what that found to be choices is now in the table at the end.

## Proved

### A single primary that is cut off during a promotion acknowledges doomed commits

In the first run every follower is at sea, and P7 makes it commit. In the second, one is promoted, and no message arrives either. A lease would remove this by giving up P7.

### A rolled-back single primary serves without its later commits

In the first run it loses power at time t, and boots at u with every follower away. P1 and P7 make it serve. In the second, its volume is snapshotted at t, it commits, and it boots from that snapshot at u.

### A number can be given out twice

Take that second run, with the clock put back too, so that both boots begin alike. Each draws its next version from the same distribution over fewer than 2^53 numbers, so they can agree.

For a successor, take any number n that it can give out, far past all that it knows. The lost primary may itself have been restored or promoted from the same knowledge, under the same reading of its clock, and been
heard by no survivor. It could then give out n too. Randomness lowers the odds, but not to zero. That holds for two restores from one backup, and for copies of one follower.
Two followers could have numbers set aside for them, and the high odds under a slow clock are [a choice](a-jump-below-lost-versions.md#a-random-jump-built).

So `WAITVERSION n` has one input for two questions. It must confirm the successor's own commit, and thereby confirms the lost one. With an epoch the input differs, except one time in 2^20 within one history.

### `ABANDONED` is not for ever

A backup has commit c. In the first run every machine is lost just after the backup, and the manual promises that a restore on a new one brings c back. In the second, an older backup was restored first, and a client was told `ABANDONED` of c,
as the manual also promises. Then every machine is lost. The new one has the same backup and key in both, and brings c back.

Where the command can see the history that dropped c, it could refuse. That is a choice: it would bar the repair of a restore that went back too far. It says what it brings back instead.
The exact promise is that no history that *goes on from the answering node's* contains the version.

### A restored primary cannot merge a late ship's commits, once it has its own

Both can have booked the last slot under `IFABSENT`. No serial history has both commits.

### A follower whose memory and clocks are rolled back goes back unreported while it has no link

In the first run it loses its link at t, and simply runs on. P5 makes it serve, and P3 keeps its id. In the second, it is snapshotted at t, shows more, and is resumed from that snapshot with its clocks at t.

### Nor does a link tell it, if nobody has heard of what it forgot

In the first run its machine is paused from t to u. In the second it is snapshotted at t, takes a delta file, shows that, and is resumed from the snapshot at u. No other node took part, so all messages after u are the same.
The manual promises that a file is shown with no link, so the second run cannot be barred. Nor can it pay with a new id for each pause, since it cannot see each: let its clocks stand still, and the primary restart meanwhile with its clock set back by as much.
That leaves a new id whenever it meets a new run of the primary, for every follower. P3 as released allows one only for a restore, a promotion or a rolled-back machine. A cut-off relay that is then lost does the same as the file.

In full, for a reader who is to check it:

1. The ship shows version v. Another follower, which is never heard from again, makes a delta file from v to w for it. The ship's link is down from t to u.
2. In run A nobody applies the file, and the machine is paused from t to u. In run B it is imaged at t, applies the file, answers a read with w, and is resumed from the image at u.
3. At u the ship has the same memory, disk and clocks in both, and no other node has had a message from it since t. So all that follows is the same, and it has one id in both for ever.
4. In B its next read has v after w, so P3 needs a new id. A design that has none of this issue therefore takes one in A too.
5. B can be as short as one file and one read, and the hypervisor chooses what the clocks say. Let them stand still. The ship then cannot tell A from a run C with no pause, in which its link failed, and its clock
   lost that much against the primary's. Every link that breaks may have been such a C, since clocks drift, and the primary's is stepped.
6. So it takes a new id at each new link, or it misses some B. The first ends the id's use: ships lose their links all day, and each new id makes all clients of `CHANGES` start from 0.

This does not show that nothing could catch more. A new id after each pause or shift of the clocks of over a few seconds would catch most real images, at the price of one for each suspend, live migration and step of a clock.
That is [built](bugs/resumed_follower_finds_that_its_clock_lost_time.md) for a steady clock that falls behind the primary's by more than a margin. The control of `resumed_follower_that_nobody_heard_keeps_its_id.py` is run A with the clocks running, and forbids the rest. A hypervisor's generation id would tell B from A, but it is storage that the image leaves out, which these proofs exclude.
That script has a relay in place of the file. A relay could save whom it has fed and tell the primary later, which would pass the script and leave the file and the lost relay. That is not built.

### A restore id can come again

A follower's process stops on machine A at t, and starts there at u with no link. In the first run nothing happens in between, and P3 keeps its id. In the second, a copy of its volume runs on machine B meanwhile, and takes a new id there. A's disk and memory are the same in both.

A member's volume is snapshotted at t, and it boots at u and catches up. In the first run it lost power at t, and P3 keeps its id. In the second it rebooted in between, took a new id since full disks let its group store nothing, and was rolled back. The others have restarted,
so their disks and memory are the same in both. They could have been told durably first only by refusing reads on a full disk, which the manual promises.

In both, no version goes back under either id, so a client that compares two replies is never misled. `history/volume_back_from_another_machine_has_its_old_id.py` shows the follower's case, as the known issue `id-comes-again`.

### A follower that is frozen with its clocks understates its lag

Its state after the freeze is that of a run without one, so it gives the same lag.

### A relay that has not heard of a jump leads its followers into abandoned versions

In the first run the primary is only out of reach, and relays must feed what they have. In the second it was replaced, and no word has come.

## Choices, and so known issues

| Case | What would remove it |
|---|---|
| A member that is resumed with its memory keeps its id [in a few cases](rollbacks-and-reboots.md#under-another-primary). | [A second round of syncs](rollbacks-and-reboots.md#a-members-forgotten-life) for each batch |
| A follower's own relay can misstate its row on the nodes above. | [More signatures](what-a-source-sends.md) |
| A replaced primary that restarts can skip onto numbers that its successor comes to use. | A random skip would lower the odds, [at a price](a-jump-below-lost-versions.md#a-random-jump-built). |
| A follower with a long pace that was frozen with its clocks says `in_step` for a moment. | [A round trip](bugs/follower_whose_clocks_stopped_understates_its_lag.md) for each such answer |
| A restored primary that has no commit yet is fenced by a late ship. | Fetching the ship's commits by itself |
