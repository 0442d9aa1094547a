# A group shares no IDs

- **Found by:** a check of the shared IDs.
- **Showed:** After the loss of the group, a resend to its promoted follower ran again.
- **Cause:** Only a single primary signed them.
- **Fix:** The primary of a group shares those that it was sent without `SINCE`.
- **Test:** `tests/faults/damage/resend_after_a_restore_applies_twice.py`.
