# Failing witness goes unreported

- **Found by:** a check of damage and mending.
- **Showed:** With its state directory's disk failing or full, a primary took no commit but said `serving`.
- **Cause:** The status looked only at the store's health.
- **Fix:** The witness keeps its last failure. The status says `failed` or `no_space`, and the node tries again twice a
  second.
- **Test:** `tests/faults/damage/failing_witness_goes_unreported.py`.
