# Tests that were changed against chance failures, outside pairs and groups

No limit, workload or seed has changed.

| Test | Cause | Change |
|---|---|---|
| `Seeds.Group`, `Seeds.Ships` | Each takes 55 s of processor time, and the first took 642 of its 900 s under ASan. | The same seeds, in four parts each, as `PartOfSeeds`. `Seeds.Slices` stays whole, since it asserts a rare event over all its seeds. |
| `FullDiskBatch.ARefusedDeleteDoesNotTakeTheNextWithIt` | The refused delete is tried again after each millisecond of its wait. A try costs tens of milliseconds, and took no simulated time. | A try takes 10 ms of that time. It needs 3 s for 29, and 70 s under TSan. It still fails if a refused delete ends the tries of the next. |
| `surroundings/witness_wears_the_system_disk` | It allows a ratio of 3, and gets 2.8 to 2.9. Beside a saturated disk the data's disk took three fifths of its usual writes, as if the follower had shared its syncs, and the ratio was 3.08. A version that comes late also leaves a canary's renewal to a sync of its own, of 28 kB. Ten of those would fail it, and busy cores caused up to seven. | Its images lie in memory, and it runs on idle cores. |
| `full-disks/overwrites_are_refused_within_the_margin` | One cause was [the product's](bugs/slow_sync_ends_the_wait_for_room.md). The other is the limit of 5 s on a wait for room, which a pipeline of 1,000 commits passes on a saturated disk. | It runs on idle cores. **That hides the second cause, and does not cure it.** |
