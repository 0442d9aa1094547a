# A chown fences a primary

- **Found by:** a check of the core.
- **Showed:** After `chown -R` of its state directory, to the same owner, a primary was FENCED. 0.2.0 was not.
- **Cause:** Any new change time of the seal counted as a copy.
- **Fix:** The seal's time of birth counts: journal/a-durable-witness.md.
- **Test:** `tests/faults/old-disks/chown_fences_a_primary.py`.
