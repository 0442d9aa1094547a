# diff held a whole leaf of large values

- Found by: a check of import, export and diff.
- Showed: 1,039 MB for a range of one small key.
- Cause: a value's key was known only when its leaf closed.
- Fix: the rebuilder announces each large value with its key, so records are given one at a time.
- Test: `tests/faults/bulk/diff_holds_a_whole_leaf_of_large_values.py`.
