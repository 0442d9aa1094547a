# Spools exceeded their budget on a file system without holes (N10)

- **Found by:** reading the code. It was shown on the simulated disk only, since every local file system at hand makes holes.
- **Showed:** A body's file grew to the whole body whatever `--spool-mb` said, and gave nothing back when the disk filled.
- **Cause:** A chunk that had been sent left the count, whether or not the file system took its range back. Even with holes, the block that two chunks shared stayed.
- **Fix:** What is not taken back counts against the budget until the file goes, so the rest of the body passes through memory. If the disk needs that room, the body ends and its followers ask for the rest. A hole also covers dropped neighbours.
- **Test:** `SpoolHoles` in `tests/fleet/spool_test.cpp`.
