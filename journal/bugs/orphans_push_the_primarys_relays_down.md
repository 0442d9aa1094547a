# A crowd's orphans pushed the primary's relays down the tree

- **Found by:** a simulated convoy of 400 in which a tenth of the relays lost power.
- **How it showed:** one relay fed the whole fleet, and the tree was six levels deep.
- **Cause:** the primary took every ship whose body it had. To get back to its capacity it moved the only followers that could move.
- **Fix:** it takes such ships up to twice its capacity, and moves no branch for a follower that is only catching up.
- **Test:** `NoBranchIsMovedForAFollowerThatIsOnlyCatchingUp` and `ASourceTakesOnlySoManyForTheRestOfTheirBodies` in `tests/fleet/placement_test.cpp`.
