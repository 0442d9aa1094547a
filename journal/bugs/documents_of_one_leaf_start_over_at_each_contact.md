# A leaf's documents started over at each contact

- **Found by** the tester of "whole followers and relays".
- **How it showed:** With 25 MB of documents under neighbouring keys and contacts of 15 MB, a ship never got them once the source had lost the body.
- **Cause:** An abandoned body kept only finished pages, and a leaf can point to a gigabyte.
- **Fix:** The cells of the open leaf stay in the note as a cut leaf, which the next body copies from.
- **Test:** `tests/faults/links/documents_of_one_leaf_start_over_at_each_contact.py` and `Delta.TheLargeValuesOfOneLeafAddUpOverBodies`.
