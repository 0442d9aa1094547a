# A checkpoint read again what the cleaner had moved, while commits waited

- **Found by:** `fleet/returning_follower_holds_up_commits`, with a p99 of 2.59 s against 2, once, on idle cores. It was listed as `return-holds-commits`.
- **Showed:** A trace of three runs that passed had commits standing still in the last two seconds of each. The script counts only those that have ended, so it failed only if the stall came early. With 20 s more, one run of two had a p99 of 5.7 s, and a longest wait of 6.2.
- **Cause:** The first checkpoint after the cleaner had moved 17,000 leaves took four steps of 2.3 to 3.2 s, with its pages already written. It was counting the records that it dropped, and read each moved leaf's old patch to find the record below. The cleaner had just read the same, but a small cache had lost them. Memory comes back only at a checkpoint's end, so commits waited. The follower only makes it worse, by sharing the disk and the cache: with it away there was one such step.
- **A wrong guess:** The cleaner's own steps. Timed, they took 0.2 to 0.8 s.
- **Fix:** The cleaner notes the record below each patch that it moves, as it already did for stacks. In four runs of that longer script the p99 was 0.07 to 0.08 s, and the longest wait 0.21.
- **Not chosen:** Counting that work in the checkpoint's pace. It would spread the wait, but 11 s of reads would still have had room for 3 s of commits.
- **Cost:** Under 5 MiB for the cleaner, and as much for a running checkpoint. Beyond 200,000 such leaves between two checkpoints, the rest are read as before.
- **Test:** `ColdCheckpoint.DropsWhatTheCleanerHasMovedWithoutReadingItAgain`: 41 reads, and 238 without the fix. The script is unchanged.
