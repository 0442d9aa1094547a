# A comma in the first heading trimmed every cell

- Found by: a check of import, export and diff.
- Showed: with `"Weight, kg"` first, cells lost their spaces and two keys became one.
- Cause: the search for the first separator ignored quotes.
- Fix: it skips quoted text, and stays within the header.
- Test: `tests/faults/bulk/comma_in_first_heading_trims_every_cell.py`.
