# Slow clones took a live follower's id

- **Found by:** a check of the final changes.
- **Showed:** With four clones on slow links, the only follower lost its id in 8 runs of 9, and commits stopped in 4.
- **Cause:** A regression of [letting the listed name keep the id](copy_that_calls_first_stops_commits.md). With no other follower the list takes each new name at once, so it named whoever reported last.
- **Fix:** The listed name decides only while it is not a newcomer's. Then none of 13 runs failed. It is a race, so the script can pass without the fix.
- **Test:** `tests/faults/pair/slow_clones_take_the_seat_and_stop_commits.py`.
