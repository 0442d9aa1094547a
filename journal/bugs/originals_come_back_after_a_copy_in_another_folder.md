# Originals came back after a copy in another folder

- **Found by:** the tester of the fixes to history. It was part of `originals-back`.
- **Showed:** A primary's folder was renamed aside, and a copy in a folder of another name took a commit. The original came back, and served without it.
- **Cause:** The copy left its count only for its own path.
- **Fix:** It [notes when it found the former path vacant](../originals-and-notes.md#a-copy-in-a-folder-of-another-name), and the original looks for signs that it was away then.
- **Still open:** A clock that is set back in between, and [two other orders](../originals-and-notes.md#what-the-tester-still-found).
- **Cost:** A trial in a sandbox can, rarely, fence an idle primary until a plain `restore`.
- **Test:** `tests/faults/history/originals_come_back_after_a_copy_in_another_folder.py`, and against false alarms `trial_in_a_sandbox_fences_a_stopped_primary.py`.
