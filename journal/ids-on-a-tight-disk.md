# IDs on a tight disk

Two promises meet here: a primary remembers up to 13,600,000 IDs, and overwrites do not fill a disk with 16 MB and a tenth to spare. Those IDs take 218 MB, and no
encoding of random IDs puts them into 16 MB. So on such a disk one promise must give way. This proves the limit only for IDs that do not fit, so those that do are kept.

| Option | Outcome |
|---|---|
| Never let an ID go, and refuse commits | Rejected. IDs do not expire, so the refusal would be for good. That was [a bug](bugs/commit_ids_fill_disk_for_good.md), whose script sends 48 MB of IDs to 45 MB of room. |
| Refuse commits until the oldest IDs are 15 minutes old | Rejected. It fails the same script, and stops all commits to spare a resend an `UNKNOWN`, which is a true answer. |
| Let IDs go only once a commit waits for room | Not built. Each time, commits would stand for a checkpoint, and a slow disk would refuse them. |
| **Let them use the margin, down to 4 segments beyond the reserve. Below that, or for a waiting commit that then fits, the oldest give back what is lacking.** | Taken. They never give back more than the whole margin, so a disk that has it refuses no more than before. In `commit_ids_fill_disk_for_good` none of 3,000,000 overwrites is refused, and 39 MB of IDs stay. |
| **Write them all again once a whole copy fits beside the saved ones** | Taken. Otherwise a shortage of a minute would cost IDs at a crash a quarter of an hour later. |
| Write them all at a clean stop, if they fit | Taken. A stopped store needs no margin. It costs one more checkpoint at that stop, and nothing otherwise. |

**The cost.** A disk that IDs have filled runs with about 10 MB free where it had 20, so the cleaner works harder there. Room comes back a file at a time, so their files now grow with them, from 1 MiB to 8.

**The simulator** had excused `UNKNOWN` beyond two segments of IDs after a short disk. With its pages of 512 bytes that was 256 IDs, where the product keeps 2 MiB. That floor is now an option in bytes, which the simulator
leaves as the product has it, and the excuse is gone. So no simulated run reaches the floor. `FullDiskIds.*` lowers it, and checks what happens beyond.
