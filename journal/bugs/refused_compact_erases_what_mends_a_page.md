# A refused `compact` erased what would have mended a page

- Found by: a check of disks, from the order of the steps.
- Showed: `compact` met a rotten page that no follower had, and said to start the node. The record was then lost for good.
- Cause: it erased the old log first, and found damage only while it copied the tree.
- Fix: it verifies every page before it erases anything. Erasing the log last would not do, since its checkpoint trims the log too.
- Test: `tests/faults/damage/refused_compact_erases_what_mends_a_page.py`.
