# IDs on a tight disk

Two promises meet here: a primary remembers up to 13,600,000 IDs, and overwrites do not fill a disk with 16 MB and a tenth to spare. Those IDs take 218 MB, and no
encoding of random IDs puts them into 16 MB. So on such a disk one promise must give way. This proves the limit only for IDs that do not fit. Forgetting those that would is a choice, and a known issue.

| Option | Outcome |
|---|---|
| Never let an ID go, and refuse commits | Rejected. IDs do not expire, so the refusal would be for good. That was [a bug](bugs/commit_ids_fill_disk_for_good.md), whose script sends 48 MB of IDs to 45 MB of room. |
| Refuse commits until the oldest IDs are 15 minutes old | Rejected. It fails the same script, and stops all commits to spare a resend an `UNKNOWN`, which is a true answer. |
| Let IDs go only once a commit waits for room | Not tried. It would keep more, but such a disk would always be at the cleaner's limit, where commits stall. |
| Write them all at a clean stop, if they fit | Taken. A stopped store needs no margin. It costs one more checkpoint at that stop, and nothing otherwise. |

After a crash, or a stop with too little room, the IDs that had left the disk are forgotten. So the simulator still excuses `UNKNOWN` after a restart on a disk that was short.
