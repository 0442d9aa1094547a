# A slow link that kept dropping carried only IDs

- **Found by:** a check of the shared IDs. It was a regression of the fix that makes data wait for its IDs.
- **Showed:** Under `--sync-followers 1`, at 9.6 kbit/s with a reset every 7 s, none of 1,000 commits was acknowledged in 40 s.
- **Cause:** The limit on the wait belonged to one link. Each new link sent the same IDs again and waited afresh.
- **Fix:** The source remembers where a follower joined if its data had to wait. If it comes back at that same version, its data goes without a wait for 30 s, over any number of links. A follower that gained anything gets a full wait, so one cut of a busy, fast link costs it no IDs.
- **Left:** During those 30 s it can confirm a version without all its IDs, as any slow link can. Each source learns this for itself.
- **Test:** `tests/faults/pair/commits_starve_on_a_link_of_9_kbit.py`, `tests/faults/pair/commits_starve_on_a_link_of_256_kbit.py`, `tests/faults/pair/ids_starve_a_slow_link_that_drops.py`.
