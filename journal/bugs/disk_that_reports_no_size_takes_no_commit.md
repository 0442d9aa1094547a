# A disk that reports no size takes no commit

- **Found by:** a check of the surroundings.
- **Showed:** On `tmpfs` with `size=0`, a primary's first commit got NOSPACE.
- **Cause:** 0 free blocks of 0 were taken for a full disk. Pins, spools and the old log took a failed call for one too.
- **Fix:** `Disk::free_bytes` gives nothing for an error or impossible figures, and [the policy](../room-policy.md#a-file-system-that-cannot-say) then goes by failed writes.
- **Test:** `tests/faults/surroundings/disk_that_reports_no_size_takes_no_commit.py`, and `PinsOnAShortDisk` for errors that pass or last.
