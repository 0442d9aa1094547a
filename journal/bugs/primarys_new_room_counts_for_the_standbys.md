# Room that turned up on a primary counted for its standbys

- **Found by:** chance, as `hopeless_commit_ends_a_standbys_pin` failed in 3 of 15 runs, with the primary on a busy disk.
- **How it showed:** a commit of 45 MB was sent to standbys with 40 MB free. Their logs filled the disks, and it got `TIMEOUT` in place of `NOSPACE`.
- **Cause:** a rehearsal worked out once how much more room the primary had than a majority. It measured the primary's disk again before refusing, and kept the old difference.
- **Fix:** the difference is taken from the latest measurement.
- **Test:** `DryRun.RoomThatTurnsUpHereIsNoRoomElsewhere`.
