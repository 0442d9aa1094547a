# A rollback hides an abandoned version

- **Found by:** reading the guarantees.
- **Showed:** A rolled-back follower crossed a jump, or was promoted, under the restore id with which it had shown an abandoned version.
- **Cause:** It trusted its own disk, and a primary that knew nothing of it.
- **Fix:** [Only a voucher from before the jump keeps the id](../one-standing.md#a-new-restore-id-after-every-restart-over-a-jump).
- **Test:** `tests/faults/old-disks/rollback_hides_an_abandoned_version.py`.
