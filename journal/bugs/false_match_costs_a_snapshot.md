# A false match of a leftover costs a snapshot

- **Found by:** the tester of [the fix that brought leftovers](large_value_starts_over_at_each_contact.md), which caused it. No release had it.
- **Shows:** A long value is made of records that end with their own CRC32C. Twice, between a ship's contacts, one is rewritten and the primary restarts. The ship refused both bodies and took a snapshot: 32 MB in place of 9. That breaks P4. No read was wrong.
- **Cause:** A leftover's blocks were compared by CRC32C, which such a rewrite leaves the same. The chunk unpacked well, so only the root hash caught it, and two such bodies count against the base.
- **Fix:** The checksum is the first 4 bytes of a SHA-256. A changed block now matches once in 2^32, whatever its contents.
- **Cost:** Each side hashes the leftover on its loop, up to 24 MiB. That was not timed. The Ask is as long as before.
- **Wrong guess:** that a false match was a matter of chance, and would only make a bad chunk.
- **Tests:** `tests/faults/links/false_match_costs_a_snapshot.py`, which fails at the first refusal, and `Leftover.SeesTheChangeOfARecordThatEndsWithItsOwnCrc`.
