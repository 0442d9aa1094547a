# Commits are slowed for a member that has no room

- **Found by:** `simulate group`, in 1 of 1,800 seeds.
- **Showed:** With every standby's disk all but full, a commit had no answer for 20 s.
- **Cause:** Each commit waited for room, which made a queue. One standby was behind and kept asking for a copy that did not fit, so the primary took only a quarter of that rate.
- **Fix:** The primary does not slow down for a member that is unfit and has no room.
- **Test:** The seeds' `fill_the_standbys`.
