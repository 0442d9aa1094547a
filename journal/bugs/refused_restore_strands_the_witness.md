# Refused restore strands the witness

- **Found by:** a check of promotions.
- **Showed:** A refused `restore` of a moved directory took the witness along, and the primary was fenced after the next
  move.
- **Cause:** The directory's new path was noted only when the witness was saved.
- **Fix:** It is noted as soon as the witness has moved.
- **Test:** `tests/faults/promotion/refused_restore_strands_the_witness.py`.
