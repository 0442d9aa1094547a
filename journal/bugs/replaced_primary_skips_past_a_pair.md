# A replaced primary skips past a pair

- **Found by:** its author's review.
- **How it showed:** a ship that had followed it stayed `diverged` for good.
- **Cause:** no store goes to a lower version, and only a lone successor skipped past an abandoned one.
- **Fix:** a group skips too, by an entry of its log.
- **Test:** `tests/faults/old-disks/replaced_primary_skips_past_a_pair.py`.
