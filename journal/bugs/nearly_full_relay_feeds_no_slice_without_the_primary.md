# A nearly full relay feeds no slice without the primary

- **Found by:** the tester of the fix to slices' long transfers, in session 4.
- **Showed:** The primary died just as the relay ended a transfer, and ships stayed `loading` until it returned: in 5 runs of 17, and in 1 of 14 before that fix. With it, one ship also waited 15.6 s for a signature that could not come.
- **Cause:** Probably that the relay gives up its only signed version when old pages must go, and only the primary can sign another.
- **Fix:** None was tried; it is the known issue `relay-unsigned`. To keep that version, the relay would need room that it lacks. Without the earlier fix, such a transfer may never finish even with the primary up.
- **Test:** `tests/faults/large/nearly_full_relay_feeds_no_slice_without_the_primary.py`, expected to fail. It does so in about one run of six.
