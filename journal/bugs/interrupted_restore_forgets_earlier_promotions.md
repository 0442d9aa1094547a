# An interrupted restore forgot earlier promotions

- Found by: the tester of the operator's tools, by killing commands at random points.
- Showed: `restore --from --force` was killed after it had erased the old data, and run again. A ship that had followed the first of two later promotions then fenced the primary. Nothing was lost.
- Cause: a jump abandons only what followed the jumps that it knows of. The first try knew them from the old data's lineage, and the second had only the witness's last point.
- Fix: if the old data has a jump that the backup lacks, its lineage is saved in `erased-history` before it is erased, and counts until the restore has ended.
- Cost: such a restore needs one free block before it erases anything. On a disk with none it is refused.
- Test: `tests/faults/promotion/interrupted_restore_forgets_earlier_promotions.py`.
