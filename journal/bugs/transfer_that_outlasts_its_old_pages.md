# A transfer outlasted its old pages

- **Found by:** the developer of `transfer_that_is_ended_never_finishes`, with a smaller disk.
- **Showed:** The primary ended 38 bodies in 150 s, and the follower never got a version.
- **Cause:** Each body first sent again, as whole values, what had changed in the follower's part. That took all the time that its own version lasted.
- **Fix:** The source notes the edits before it lets a version go, and sends them as patches. [outlasting-old-pages.md](../outlasting-old-pages.md) has the design, and what it does not cover.
- **Slices** were [fixed later](slice_that_outlasts_its_old_pages.md).
- **Test:** `ValueEdits.*`, `ShortHolds.LeaveEachBodyOfASnapshotFurtherThanTheLast`, and `tests/faults/transfers/transfer_that_outlasts_its_old_pages.py`.
