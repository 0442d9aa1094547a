# Originals came back after /var/tmp was cleaned

- **Found by:** the tester of the fixes to history. It was part of `originals-back`.
- **Showed:** Only `/var/tmp` took a copy's count, and `systemd-tmpfiles` removed it. The original served without the copy's commit.
- **Cause:** The note grew old like any file there.
- **Fix:** Its times are set to the year 2100.
- **Still open:** A `/var/tmp` that is emptied outright. For a copy whose every possible note is erased there is [a proof](../originals-and-notes.md#what-no-design-tells-apart).
- **Cost:** The notes stay until someone removes them.
- **Test:** `tests/faults/history/originals_come_back_after_var_tmp_was_cleaned.py`.
