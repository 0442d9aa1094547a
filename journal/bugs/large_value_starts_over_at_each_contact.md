# One large value starts over at each contact

- **Found by:** the developer who made the values of one leaf resume. The README had it without a test.
- **Shows:** A ship's contacts carry 1.5 MB each, and its source restarts between them. After eight contacts and 12 MB it lacked one value of 4 MB.
- **Cause:** A chunk holds whole values, and only whole chunks count toward another body. The part of a chunk is packed bytes, which only the body that made them could go on with.
- **Fix:** The follower describes those bytes, and the source leaves out a run of its new chunk that they end with: see [leftovers](../../docs/internals/transfer.md#leftovers). A long value begins a zstd block, so the run
  does not depend on what comes before it, if the value does not compress. The ship now has the 4 MB after three contacts and 4.1 MB, though both nodes restart and other keys change. No stored format changes.
- **Its tester found** [a false match](false_match_costs_a_snapshot.md) and [a stale leftover](stale_leftover_blocks_the_next_value.md). Both are fixed.
- **Cost:** Two fields in the fleet protocol of 0.5.0, one of them a byte in each Piece. An Ask in the middle of a chunk grows by about 40 bytes and 256 for each MiB. The follower reads that part back for each Ask, and holds it in memory,
  up to 24 MiB. A source reads up to 16 chunks twice, on its loop. None of this was timed.
- **A text** of 10 MB beside changing keys still took eight contacts and 11 MB, because zstd carries its tables and recent offsets from the rows before the value. In [columns](../columns-by-name.md) a value of 1 MiB
  or more has a frame of its own, which ends that. Smaller ones do not, since neighbours that are alike would lose their matches. A follower of 0.5.0 reads only one frame, and is as it was. So is a value whose effort changes.
- **Tests:** In `tests/faults/links`: `large_value_starts_over_at_each_contact.py`, `scan_beside_changing_keys_starts_over.py`, and `text_beside_changing_keys_starts_over.py`. `Leftover.*` in `fleet_test`.
