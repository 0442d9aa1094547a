# A tally in a name

A lone primary's witness was written back over the same files, with its attributes, from the last half second before a crash. Content and attribute
both went back, and the canary was the same. To tell that, each acknowledged batch must change something that such a tool cannot put back, and that `chown` and `touch` leave alone.

## Options

| Sign | Verdict |
|---|---|
| The time of change of the witness or the canary | No. The copy moves it, and so does the `chown` that containers run after a crash. |
| The inode's generation | No. Few file systems let a program set it. |
| A note in memory for each batch | No. A reboot is the usual sequel of the crash. |
| A new canary for each batch | Sound, but a slot, two files and a directory to sync each time. Not built. |
| A hard link for each batch, removed later | No. `rsync --delete` removes the newer ones. |
| Files that exchange their names, as the digits of a counter | No name would vanish. But not every file system can exchange, and it takes many files. Not built. |
| **One file, renamed for each batch, which the slot knows by its birth and handle** | Chosen. The old name comes back only on a new file. If the new name stays, the witness is exact. If it is removed, the witness is a copy. |
| That in place of the attribute | It would save the third sync. But the attribute goes along when a deleted witness is put back, and it is the sync that finds a failing witness. [Later both moved to the folder](two-syncs.md). |

[The rename had been rejected](a-durable-witness.md#the-last-half-second) because a file would vanish under nearly every `cp -a` or `tar`. In a folder of its own it does so only under `rsync`, as far as was measured.
The name counts from a durable slot, as the attribute does, so the two need no order. Followers and members keep none, since they already allow for a rollback.

## What it costs

One run each, before and after, on a machine with a load of over 100 on 32 cores. The commits were made in turns.

| | Before | After |
|---|---:|---:|
| A lone client's median of 1,000 commits, ext4 with no journal | 4.1 ms | 6.5 ms |
| The same with a journal, on a loop device | 7.4 ms | 7.7 ms |
| The state directory's disk, a lone primary at 20 commits/s | 27.0 GB a day | 34.9 |
| Of 50 runs on the state directory of a busy primary: `cp -a` fails | 0 | 0 |
| `tar` exits with 1, for a file that changed or vanished | 13 | 4 |
| `rsync` exits with 24, for a file that vanished | 0 | 26 |

## Wrong guesses

The first build let a commit wait for the folder's sync, which needs a descriptor. `lack_of_descriptors_passes_for_a_full_disk` hung. The rename now goes unsynced for that while.

It also trusted the handle where there are no births. FUSE gives new handles at each mount, so a reboot would have fenced. Trusting it only if the canary had kept its own was not enough, as the tester showed, so on FUSE it never counts.
The tester also found that the name could pass a deleted witness that was being put back.

## Its reach

While the disk has no room for the rename, only the attribute moves. A file system with neither births nor lasting handles cannot tell the file from a new one, so there only a name that stays tells the copy. That is what is left of `copied-in-place`.
A tool that follows inodes and renames the file back leaves what a snapshot would.
