# A full member of a sound group returned to an old restore id

- **Found by:** a tester of the fixes.
- **Showed:** A standby of three took a new id on a full disk. After a rollback and a reboot it had the earlier one again, though its group had gone on committing.
- **Cause:** The primary noted no id of a seat that was away, and a member that stays full is marked away.
- **Fix:** It notes that too. The entry needs only the other seats.
- **Cost:** One config entry for each such id.
- **Still open:** Nothing is noted while a seat that is not away is behind, as a pair's full standby is. That is part of `id-comes-again`.
- **Test:** `tests/faults/history/full_member_that_is_away_returns_to_an_old_restore_id.py`.
