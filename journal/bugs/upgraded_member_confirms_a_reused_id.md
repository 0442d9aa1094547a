# An upgraded member confirmed a reused ID

- **Found by** a check of the core.
- **How it showed.** A member took a copy as 0.2.0, was upgraded, and led. It answered 20 of 20 commits that reused an ID with a version, and made nothing.
- **Cause.** A copy for 0.2.0 marks its IDs as matching any operations, and that was saved for good.
- **Fix.** The checksum is still in the slot, so a lookup compares it wherever there is one. Such copies are no longer made.
- **Test.** `tests/faults/group/upgrade_in_the_worst_order.py`.
