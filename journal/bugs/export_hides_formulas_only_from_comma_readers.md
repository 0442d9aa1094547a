# Export hid formulas only from readers that split at commas

- Found by: a check of import, export and diff.
- Showed: read with semicolons or tabs, `dented;=1+1` gave a formula; `.tsv` had commas.
- Cause: only a value's start was looked at.
- Fix: every part after a semicolon, tab or line break is, and `.tsv` gets tabs.
- Test: `tests/faults/bulk/export_hides_formulas_only_from_comma_readers.py`.
