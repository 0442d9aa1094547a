# A standby's pin lost a mended page

- **Found by:** a check of the store's fixes, with a fuzzer.
- **How it showed:** a pin on a standby read a mended page until a commit changed that page, and then got `CORRUPT`.
- **Cause:** a standby mends by a copy from the primary. Only a graft and a follower's body lent the mended version to pins.
- **Fix:** the end of a copy does so too, through the follower's code. Such pages now count in `repairs_applied`.
- **Test:** `tests/faults/damage/standbys_pin_loses_a_mended_page.py`.
