# A long number changed an import's condition

- **Found by:** the tester of the operator's tools.
- **Showed:** A record was skipped as written since.
- **Cause:** For a number beyond 64 bits the line was parsed with every number as 0, the condition's too.
- **Fix:** Numbers that can be versions stay. The others become 0.0, which no condition accepts.
- **Test:** `tests/faults/tools/long_number_changes_an_imports_condition.py`.
