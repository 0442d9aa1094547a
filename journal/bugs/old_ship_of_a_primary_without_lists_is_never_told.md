# Under a primary of 0.1.0, promote trusted a relay's word for an old ship

- **Found by:** a check of the last changes to promotions.
- **Showed:** It exited 0, and the old primary acknowledged an abandoned commit.
- **Cause:** A relay marks an older caller by leaving out its list, and under 0.1.0 nobody has one.
- **Fix:** With no list, a caller that only a relay names is a gap, whatever it runs.
- **Test:** `tests/faults/pair/takeover_in_mid_upgrade.py`.
