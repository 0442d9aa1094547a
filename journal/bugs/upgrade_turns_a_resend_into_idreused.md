# An upgrade turns a resend into IDREUSED

- **Found by:** a check of the group's fixes.
- **Showed:** In a rolling upgrade, a member of 0.2.0 that led after a newer one answered 20 of 20 unchanged resends with IDREUSED.
- **Cause:** An ID's checksum had changed from a CRC to a hash, and the old release got the hash in conflicts' records and in copies.
- **Fix:** While such a member answers, conflicts are logged with the CRC, which both accept. Its copies have commits that answer for any operations.
- **Test:** `Quorum.AMemberOfTheLastReleaseIsSentIdsThatItCanMatch`. That check's script needs a build of 0.2.0, so it is not among the tests.
