# A spool keeps the room of a large commit

- **Found by:** a check of the store.
- **Showed:** With 100 MB free and one slow follower, a commit of 30 MB got NOSPACE for 20 s while the spool kept 51 MB. 0.2.0 took it.
- **Cause:** Spools shrank only when the free disk fell. A commit is now refused before it writes, so the free disk never fell.
- **Fix:** For a second after a commit has waited, spools take its need off the disk before they take their half. They ignore a commit that could not fit
  without them either, so that a client that repeats one does not stop transfers.
- **Cost:** A body that shrinks ends early, and its follower resumes with another. A commit that only just cannot fit shrinks spools too.
- **Test:** `tests/faults/full-disks/spool_takes_the_room_of_a_large_commit.py`.
