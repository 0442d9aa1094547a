# A failed import's commit with conditions undid the next import

- **Found by:** the tester of clients.
- **Showed:** A link stalled under a commit of conditional records, and the import gave up. It was run again, and exited with 0. Then the old commit arrived, and 100 deleted keys were back.
- **Cause:** The next import used up only the IDs of plain commits. Those with conditions have IDs of their own.
- **Fix:** It uses those up too, which the note already implied. So does a resume whose input has plain records in their place.
- **Cost:** Up to 4,097 empty commits, once, after an import that failed among conditional records.
- **Test:** `tests/faults/tools/late_conditional_commit_undoes_the_next_import.py`.
