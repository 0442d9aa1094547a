# An export never resumed past a page that was mended

- Found by: a check of import, export and diff.
- Showed: `--resume` exited 3 again and again, while plain reads of the key worked.
- Cause: a repair reaches only the newest version, and the pin held an older one.
- Fix: a read that meets a damaged page or value takes the one with the same hash from the newest version. If a commit
  has replaced that since, the node no longer has the old bytes, and the read still fails. Keeping the version of each
  repair would close that too, but holds a second version outside the pins' budget.
- Test: `tests/faults/bulk/export_never_resumes_past_a_page_that_was_mended.py`, and
  `Drafts.AnOlderVersionReadsARepairForAsLongAsTheNewestHasThatPage`.
