# JSON Lines that the manual accepts were refused

- Found by: a check of import, export and diff.
- Showed: exit 2 for a 20-digit number, and for `"Deleted":true`.
- Cause: the parser converts every number, and that one name was compared exactly.
- Fix: such a line is checked with zeros in place of its numbers, and stored from its own text. simdjson's lazy parser
  alone would not check what it skips.
- Test: `tests/faults/bulk/json_lines_that_the_manual_accepts_are_refused.py`.
