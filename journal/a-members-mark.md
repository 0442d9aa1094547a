# A member's mark

## The problem

`simulate group --seed 46212606` lost 8 acknowledged commits. The primary lost power and came back with a copy of its directory from 0.12 s
before, while one standby's disk was full. A member tells an old copy by a mark in its state directory. That was written before each answer,
but synced only every 750 ms, so the power loss took the mark back too. The member kept its id, and voted for a log without those commits.

No cleverness at the start can mend that. A power loss at time t leaves the same bytes as one a moment later with the directory of time t.
So either something outside the directory is durable before each answer, or a member must doubt itself after every unclean end.

## Options

| Option | Verdict |
|---|---|
| After an unclean end, a member's vote counts only if all members vote, or once a primary has confirmed its log | Free, and sound while only a minority is rolled back. But after a site's power loss two of three members could not go on without the third, though they have their disks. Nor could two, if one of them restarts while the third is dead. Not built. |
| The same, only if the boot id has changed | The same cost where it matters. And a volume can lose its unsynced writes with no reboot. |
| Tell a copy by its inode or its birth time | A snapshot of the volume keeps both. |
| Sync only the state directory before an answer, with the entries in it, and the log later | One sync, but it moves the hole to an old copy of the state directory. |
| Sync the log, and then the mark | Sound and simple. It is what a write of over 256 KiB does. |
| Sync both side by side | A power loss can then leave the mark ahead of the log, exactly as an old copy does. If a whole group loses power under load, a majority may give up their ids. |
| **Side by side, and the mark carries the entries** | Chosen (1bc3b9c). A start puts back what the log lacks, so the two cases need not be told apart. Two files take turns, so that a torn mark leaves the one before. |

A program that wrote 12 KiB to each file, 2,000 times in turns, on three idle virtual machines:

| Median, ms | | | |
|---|---:|---:|---:|
| The log alone | 0.40 | 0.34 | 0.35 |
| The log, then a mark | 0.65 | 0.57 | 0.60 |
| A thread for each | 0.70 | 0.58 | 0.56 |
| **One thread: `sync_file_range` on the mark, then both `fdatasync`** | 0.54 | 0.48 | 0.51 |

In the product, with a switch that changed the way every 500 ms within one run ([the method](a-groups-log.md#measuring-on-machines-that-drift)):

| | Commits a second from 256 clients | Mean time in the primary at 15,000 a second, ms |
|---|---:|---:|
| No mark | 28,600 | 3.12 |
| The log, then the mark | 26,600 | 3.83 |
| **Side by side** | 28,200 | 3.44 |

A disk that is limited by its operations a second pays for two syncs either way. The state directory now needs a fast disk, and holds users' values.

## Checks

- That seed does other things since the disk's operations changed, so it proves little now. `MemberFiles` tests both halves directly: 200 old copies are
  completed or noticed, and 2,000 power losses inside a write cost no id.
- The simulator found the bug once in tens of thousands of seeds, because it needs three faults at once. Three seeds in ten now end with exactly those. With the mark's sync
  taken out, seed 60 failed.
- The model has the mark, and an old copy after a power loss. It finds the unsynced mark too.

## Wrong guesses

- That a second thread would hide the second sync. Waking it costs as much as it saves.
- That a window of 750 ms was a limit to document. What the fix costs in rate is within the noise, and in latency about 0.3 ms.
