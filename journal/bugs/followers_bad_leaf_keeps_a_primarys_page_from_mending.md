# A follower's bad leaf kept a primary's page from mending

- **Found by:** the tester of failing disks.
- **Showed:** The follower lacked 18 keys, and `give-up` deleted 1,332.
- **Cause:** Any damage below the page made the follower offer nothing.
- **Fix:** It offers the page's outline, or a proof of its older records with gaps. See [repairs-in-parts.md](../repairs-in-parts.md).
- **Test:** `tests/faults/recovery/followers_bad_leaf_keeps_a_primarys_page_from_mending.py`, and `LostPageInParts`.
