# A second pin replaces the ranges of the first

- **Found by:** a check of slices.
- **Showed:** After a slice changed with no commit, a second `PIN` made the first one's reads `OUTSIDE`.
- **Cause:** Pins went by version alone, and one version had two trees.
- **Fix:** A pin keeps each slice that was pinned at its version, and a read takes the first that holds what it asks for.
- **Test:** `tests/faults/fleet/second_pin_replaces_the_ranges_of_the_first.py`.
