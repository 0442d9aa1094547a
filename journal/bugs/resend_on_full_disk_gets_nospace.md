# The resend of a stored commit got NOSPACE

- **Found by** a check of full disks.
- **How it showed.** On a full disk it did so behind another commit, and after a restart.
- **Cause.** A batch's failure went to all its commits, and the new epoch had to be logged before any ID was looked up.
- **Fix.** `Store::refuse` answers from the IDs and writes nothing. The library uses it too. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/resend_on_full_disk_gets_nospace.py`.
