# A restore on an emptied directory forgot earlier promotions

- **Showed:** After two promotions the primary lost its data, and was restored from an older backup. A ship that had followed only the first promotion fenced it. Nothing was lost.
- **Cause:** Since [rival jumps](../rival-jumps.md), a jump abandons only what followed the jumps that it names. The data's lineage had them all, but the witness has one point, which names only the last. 0.4.0 abandoned everything below a jump.
- **Fix:** Every node keeps its lineage beside its witness, and writes it when it gains a jump. That replaces `erased-history`, which kept the same for [one case of this](interrupted_restore_forgets_earlier_promotions.md). An old copy of the data is covered too.
- **Left:** A machine with a new state directory never knew of the promotions. The ship still fences it, and a second `restore --force` mends that with no loss.
  Letting such a restore abandon all below it would bring back the loss that rival jumps ended: with a fast clock, it would undo a later promotion's commits.
- **Test:** `tests/faults/promotion/restore_on_an_emptied_directory_forgets_promotions.py`.
