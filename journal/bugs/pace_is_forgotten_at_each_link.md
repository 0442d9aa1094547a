# A pace is forgotten at each new link (open)

- **Found by:** the tester of the operator's tools.
- **Shows:** With `--pace 60s`, four restarts of the source brought four updates in 17 s. Nothing wrong is served.
- **Cause:** A source times a follower's turns for each link, and every Ask opens a turn at once. The follower does not say when it was last updated.
- **Not fixed, and no fix was built.** The follower could say so in its Hello, or ask for nothing until its turn. But it must first know that its last turn ended, or one that a short contact cut off would wait a whole pace each time. Damage, a changed slice and an abandoned history must not wait either, and a restart would need the time on disk. It was found in the last hour, too late to check all that on short contacts.
- **Test:** `tests/faults/links/pace_is_forgotten_at_each_link.py`, marked `pace-forgotten`.
