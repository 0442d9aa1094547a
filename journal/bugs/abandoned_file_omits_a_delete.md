# The file of abandoned records omits a delete

- Found by: the manual, which admitted it.
- Showed: the file has the other key of the same commit, and not the deleted one.
- Cause: the follower has only the two trees.
- Fix: "deleted there, put here" and "never there, made here" give the same two trees, so the file lists the gap as `maybe_deleted`, which `import` passes over.
- Test: `tests/faults/promotion/abandoned_file_omits_a_delete.py`.
