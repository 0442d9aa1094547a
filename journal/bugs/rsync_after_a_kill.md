# A primary put back by rsync served without its last commit

- **Found by:** a check of the core.
- **Showed:** It read version 2 after version 3 was acknowledged.
- **Cause:** rsync leaves the unchanged seal alone and renames a new file over the witness. That file has no tally, and only a tally ahead of the content counted.
- **Fix:** Each slot says whether the file had a tally, so a missing one counts too. A deleted witness that the node puts back takes its tally along. The script imitates rsync; the real one was run as well.
- **Test:** `tests/faults/old-disks/rsync_after_a_kill.py`.
