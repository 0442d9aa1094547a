# A config file rewrote a numeric prefix

- Found by: a check of import, export and diff.
- Showed: `key-prefix = 1.10` imported over the records of `1.1`.
- Cause: the parsed number was printed again.
- Fix: an option that takes no number gets the file's own spelling. Refusing it would have stopped nodes with `name =
  7`.
- Test: `tests/faults/bulk/config_file_rewrites_a_numeric_prefix.py`.
