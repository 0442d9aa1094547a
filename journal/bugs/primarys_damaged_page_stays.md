# Primary's damaged page stays

- **Found by:** a check of the group.
- **Showed:** A group's primary left 1,332 of 5,000 keys CORRUPT while both standbys had them, and advised a `give-up` that deleted them everywhere.
- **Cause:** The mender asked only followers, and `GIVEUP` knew nothing of a group.
- **Fix:** The mender asks the members too. `give-up` is neither advised nor performed until each that counts has said that it lacks the page.
- **Test:** `tests/faults/group/primarys_damaged_page_stays.py`, and `Quorum.APageCanBeGivenUpOnlyOnceEveryMemberHasSaidThatItLacksIt`.
