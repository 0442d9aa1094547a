# A trial at another path fenced the true primary

- **Found by:** the tester of the fixes to history.
- **Showed:** A copy was restored in a sandbox that hid the live folder and shared `/var/tmp`. The true primary was fenced at its next restart.
- **Cause:** Our [count further up](../a-durable-witness.md#a-count-further-up) was also left for the path that a copy had come from.
- **Fix:** It is left only for the node's own path. A copy in a folder of another name got [a note of its own](originals_come_back_after_a_copy_in_another_folder.md) later.
- **Test:** `tests/faults/history/trial_at_another_path_fences_the_true_primary.py`.
