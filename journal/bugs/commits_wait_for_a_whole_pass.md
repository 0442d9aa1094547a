# Commits waited for whole passes of the cleaner

- **Found by:** the developer of recovery, as what was left of [the stops on a tight disk](cleaner_stops_commits_on_a_tight_disk.md).
- **Showed:** with under 6 segments of room, no commit got an answer until the cleaner had made more. In a simulated store whose cleaner takes 250 ms a step, one waited 88 s.
- **Cause:** the cleaner kept the last room to itself for a whole pass, and for one pass after another. That rule is older than the reserve, which now keeps commits from the room that a pass needs.
- **Fix:** it holds commits for a second, and then they have the turn for one checkpoint. The same wait is now 1 s, all 2,000 commits are taken, and the room grows as before, to 11.5 MB against 11.8.
  The hold stays for that second, since a small tree's pass ends within it, and commits that took their turn sooner would only wait for room.
- **Cost:** if a large tree's cleaner frees less than commits want, they get `NOSPACE` after 5 s, where they hung. Nothing can take them faster than room appears.
- **Test:** `Overwrites.GetTheirTurnsWithOnlyAFewSegmentsOfRoom` in `tests/store/cleaner_test.cpp`.
