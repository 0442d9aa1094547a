# Emptied member never serves after a restore

- **Found by:** a check of the group.
- **Showed:** It counted, and answered `LOADING` for ever.
- **Cause:** It waited for the version in its witness, which was a jump that the group never made.
- **Fix:** A first copy is compared with the witness by points. What it lacks is given up, under a new restore id.
- **Test:** `tests/faults/group/emptied_member_never_serves_after_a_restore.py`.
