# A moved primary's count fenced a neighbour

- **Found by:** the tester of the late fixes.
- **Showed:** With bind mounts, it wrote its count into another database's state directory, which was fenced at its next start.
- **Cause:** The same search took any live witness of that name for the original.
- **Fix:** That search is gone.
- **Test:** `tests/faults/history/count_left_with_a_neighbour_fences_it.py`.
