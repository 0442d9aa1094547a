# An archiver's fast clock left a bad batch in

- **Found by:** the tester of the operator's tools.
- **Showed:** `diff --until` ended its window before the batch, and exited 0.
- **Cause:** The note of how long a point was current added the most time since its commit, and not the least.
- **Fix:** It is the primary's own clock, which status now gives. From a follower it counts from when the point arrived, on the monotonic clock, less 0.1%. That alone failed the test of a window that ends in a quiet time. The note has format 2, and format 1's figure is ignored. The cost: from a follower a window widens by up to one `--every` more, and to the next point in files of 0.4.0.
- **Test:** `tests/faults/tools/fast_archiver_clock_leaves_a_bad_batch_in.py`.
