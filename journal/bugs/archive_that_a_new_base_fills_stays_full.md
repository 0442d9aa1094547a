# An archive that a new base filled stayed full

- **Found by:** [one run in seven](../checks-in-15-minutes.md#failures) of `tools/full_archive_never_expires_a_point`.
- **Showed:** No delta ever fitted again, though every point was older than `--keep`.
- **Cause:** Small deltas go on from the old chain while a base is fetched, and the last of them is the newest point. That always stays, with its chain. The base stayed too, since the next point was to be built on it.
- **Fix:** Once the newest point is older than `--keep` on a full disk, such a base expires. After a lack of room, no small deltas run beside a large file, so the next base is the newest point and the old chain can expire.
- **Cost:** That takes up to twice `--keep`, and one more base. It is what lets no point go early.
- **Not taken:** Dropping the small deltas instead. That is quicker, but for a moment the archive would lack commits that it once had.
- **Test:** `tests/faults/tools/archive_that_a_new_base_fills_stays_full.py`.
