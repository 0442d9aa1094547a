# A slow paced step filled the primary's disk

- **Found by:** the developer who traced chance failures. `full-disks/paced_follower_fills_the_primarys_disk` failed in 16 of 42 runs, at a load of over 200 on 32 cores.
- **Showed:** A follower with `--pace 10s` made its primary answer `NOSPACE` for up to 4 s. Old versions kept 73 MiB of a disk that could spare 36.
- **Cause:** In seven of ten stack traces at a refusal, a worker was encoding a paced step. Two more were encoding too, and were cut off above the caller. Such a step has up to 32 MiB, and takes a busy source many seconds.
  It kept both of its versions meanwhile. The target had no hold, so its pages seemed to be nobody's, and ending the base's hold did nothing while a step was being made.
- **Fix:** A paced step holds both versions, and stops at its next chunk when either hold is ended.
- **Cost:** Its followers then cross the gap with a delta, as they do when the head's hold is ended between two steps.
- **Again:** The script failed once more, at a load of 140. With reads of 15 ms in place of 3, 156 of its 720 commits were refused. By the code, three things kept an ended version until their chunk or part
  was done: the paced step, a body's walk, and a survey, which had no hold at all. Each now stops at its next page (`transfer/stoppable_tree.h`). No commit was refused in three runs at 15 ms and three at 50, and the script now uses 15.
- **Left:** Work that waits for a worker keeps its version until it has one.
- **Wrong guess:** The [noting of edits](../outlasting-old-pages.md). It kept a version for up to 9 s in those runs, but stopped as soon as a commit waited.
- **Test:** `tests/faults/full-disks/slow_paced_step_fills_the_primarys_disk.py`. Without the fix, 349 of its 720 commits are refused. The first script has passed all its runs since, but so did the old program beside it, at a lower load.
