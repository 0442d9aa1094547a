# Reused id with checksummed values

- **Found by:** a check of damage and mending.
- **Showed:** An ID that was used again with another value was acknowledged, if the values ended in their own CRC-32C.
- **Cause:** Operations were compared by their CRC-32C, which is linear.
- **Fix:** They are compared by 32 bits of their SHA-256. IDs that 0.2.0 saved still match by their CRC until they leave the
  window.
- **Test:** `tests/faults/damage/reused_id_with_checksummed_values.py`.
