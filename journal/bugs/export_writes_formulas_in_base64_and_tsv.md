# A .tsv export had formulas for a reader that splits at commas

- **Found by:** a check of clients.
- **How it showed:** `dented,=1+1` gave such a reader the cell `=1+1`.
- **Cause:** the check knew every foreign separator but the comma.
- **Fix:** it counts the comma where that is not the file's own.
- **Test:** `tests/faults/bulk/export_writes_formulas_in_base64_and_tsv.py`.
