# Import ignored a misspelled condition

- **Found by:** a tester of the operator's tools.
- **Showed:** a record with `"ifAbsent":true` overwrote its key. Import printed a notice about an ignored field, and exited with 0. So did a CSV column `if_value`, and a condition that was given twice counted only the second time.
- **Cause:** every unknown field is ignored, so that files from other programs load as they are.
- **Fix:** a name that begins with the word `if`, or has `if` and then a word of conditions, stops the import, and so does a repeated condition. I first refused any name one slip away from a condition's, and a tester showed that this caught `id_value` and `cif_value`, and missed `ifnotexists`. Refusing every unknown field would be the only complete rule, but the manual has always allowed them, and `diff` writes some.
  A condition under a wholly different name, such as `expected`, still gets only the notice. `POST /v1/commit` and HTTP's parameters already refuse any name that they do not know.
- **Test:** `tests/faults/tools/import_ignores_a_misspelled_condition.py`.
