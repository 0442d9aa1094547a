# A stale leftover keeps the next value from going on

- **Found by:** the tester of [the fix that brought leftovers](large_value_starts_over_at_each_contact.md). It was a gap in that fix.
- **Shows:** A ship has 2 MB of a scan, which is then replaced. Its later contacts carry 1.5 MB, and the primary restarts between them. After eight contacts and 12 MB it lacked the new scan of 4 MB.
- **Cause:** A leftover gave way only to a longer one, so one that could never match again stayed until the ship restarted.
- **Fix:** It also gives way once as many bytes have come as it holds. To take the newest every time would let one short contact, which ends before the value's place, discard a good leftover.
- **Cost:** A stale leftover wastes up to its own size. A good one can be lost if more than its size of other changes comes before its value.
- **Test:** `tests/faults/links/stale_leftover_blocks_the_next_value.py`.
