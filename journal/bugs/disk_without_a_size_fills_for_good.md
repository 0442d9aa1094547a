# A disk without a size fills for good

- **Showed:** Once commits had filled it, even a delete of everything was refused.
- **Cause:** The reserve was only a figure, and this disk gives none.
- **Fix:** [A ballast file](../room-policy.md#a-file-system-that-cannot-say) holds it there.
- **Test:** `tests/faults/full-disks/disk_without_a_size_fills_for_good.py`.
