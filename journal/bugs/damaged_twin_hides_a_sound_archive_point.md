# A damaged twin hid a sound point

- **Found by:** the tester of known bugs.
- **Showed:** Neither a version nor a time restored a point that `verify` listed.
- **Cause:** The last file of a version was chosen, sound or not.
- **Fix:** A sound file of the same state takes its place.
- **Test:** `tests/faults/tools/damaged_twin_hides_a_sound_archive_point.py`.
