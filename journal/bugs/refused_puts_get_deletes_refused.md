# Refused puts got deletes refused

- **Found by:** a check of commit IDs and full disks.
- **Showed:** On a disk that its own data had filled, 10 to 29% of single deletes got `NOSPACE` at once while another client retried its puts.
- **Cause:** The cleaner's pass takes the deletes' room for a moment, and no commit could wait for half a second after any refusal.
- **Fix:** Only a refused delete ends the waiting of deletes. One that is behind a refused put goes back into the queue. A group's primary does the same.
- **Test:** `tests/faults/full-disks/refused_puts_get_deletes_refused.py`, and for a group `Quorum.ADeleteWaitsForRoomThoughAPutHasJustBeenRefused`.
