# A pin keeps the room of a large commit

- **Found by:** a check of clients on short disks.
- **Showed:** A commit of 26 MB got NOSPACE for 15 s while a pin held 36 MB. 0.2.0 took it.
- **Cause:** Holders may have half of the room, whatever a commit needs, and a commit now needs its bytes twice.
- **Fix:** Once a commit has waited 250 ms with nothing freed, the oldest holds end.
- **Test:** `tests/faults/full-disks/pin_takes_the_room_of_a_large_commit.py`.
