# The file of abandoned records omits a delete (K13, open)

- Found by: the authors of the manual, which admitted it.
- Showed: the file has the other key of the same commit, and not the deleted one.
- Cause: the follower has only the two trees.
- Fix: none is possible from them: "deleted there, put here" and "never there, made here" give the same two trees, and listing both would make `import` erase every new key. See ../promotion-without-loss.md.
- Test: `tests/faults/promotion/abandoned_file_omits_a_delete.py`.
