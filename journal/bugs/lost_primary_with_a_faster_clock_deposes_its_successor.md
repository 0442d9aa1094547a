# A lost primary with a faster clock deposed its successor

- **Found by:** the tester of tests that fail by chance.
- **Showed:** It booted, fenced the successor, and took a ship back over 200 acknowledged commits.
- **Cause:** A jump abandoned every version below its own, which a clock chose. And `restore` told no follower of its jump.
- **Fix:** A jump abandons commits only of the histories that [it knew of](../rival-jumps.md). `restore --force` tells the followers.
- **Test:** `tests/faults/history/lost_primary_with_a_faster_clock_deposes_its_successor.py`, with `unheard_higher_jump_gives_way_to_commits.py` and `rival_histories_wait_for_an_operator.py` beside it.
