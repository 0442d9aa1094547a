# In the simulator, a commit failed "with no cause"

- **Found by:** the simulator, cluster seed 4001626 at cc45801.
- **Showed:** An `ERR` for a failed write of the witness was not excused, though that fault had been injected.
- **Cause:** The model checks a reply one task later. In between the primary crashed, which clears its mark of a failing disk. The product was right.
- **Fix:** The model notes that mark at the moment of the reply.
- **Test:** That seed.
