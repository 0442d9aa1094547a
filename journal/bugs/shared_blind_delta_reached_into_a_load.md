# A shared blind delta reached back into the load

- **Found by:** `crowd` at 30 GB, on separate machines.
- **Showed:** Seven ships got one body of 1,550 MB, where their own deltas had 30 to 150, and took 300 s.
- **Cause:** The cell of bases was reckoned in versions. A restart had left out ten million of those, so the floor fell inside the bulk load. And a blind delta was chosen because most commits had patches, though the few before the restart had changed most pages.
- **Fix:** A cell ends at any gap in the kept steps, and is not used if its steps have over half the bytes of the later ones. Where the patches do not reach the base, the pages that changed since they began must be half of all.
- **Tests:** `BlindDeltas.ThatAreSharedDoNotReachBackIntoALoad`, and a row of `Plan.ABlindDelta`. The limit on a cell's bytes has no test of its own.
