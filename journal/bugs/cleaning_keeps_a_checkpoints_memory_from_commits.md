# Cleaning kept a checkpoint's memory from commits

- **Found by:** the developer, tracing the failures of `fleet/returning_follower_holds_up_commits`, which had been put down to a busy machine. That was a wrong guess: it failed on an idle one too.
- **Showed:** Commits' p99 was 0.3 to 2.4 s in ten runs, against a limit of 2, and 0.4 to 1.7 s in three of 0.4.0. The waits began when the cleaner did, and lasted until seconds after a checkpoint's end.
- **Cause:** A checkpoint gives its memory back in short steps that need no disk. Each alternated with a step of the cleaner, which waited for a disk that the follower's delta had saturated. Commits waited for that memory.
- **Fix:** While so much is unsaved that the next checkpoint is due, the last one settles before the cleaner goes on, unless the disk is short. The p99 was 0.03 to 0.67 s in six runs, beside a whole CI.
- **Test:** That script, unchanged. It failed four runs of ten without the fix.
