# A pair forgot a delete after a few more

- **Found by:** the tester of pairs and groups.
- **How it showed:** after eleven range deletes, IFUNWRITTEN passed over the first.
- **Cause:** each rehearsal noted the deletes ahead of it again.
- **Fix:** a change notes its deletes apart, and they are kept only if it is made.
- **Test:** `tests/faults/answers/pair_forgets_a_delete_after_a_few_more.py`.
