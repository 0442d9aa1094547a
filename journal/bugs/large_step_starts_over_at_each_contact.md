# A large step started over at each contact

- **Found by** the tester of "failures at scale".
- **How it showed:** A step of 335 kB never crossed a link of 256 kbit/s that dropped every 6 s.
- **Cause:** A step went in pieces only on a link that had shown itself narrow, and each link began anew.
- **Fix:** A follower that joins twice at one version gets it in pieces, even if it is a relay.
- **Test:** `tests/faults/links/large_step_starts_over_at_each_contact.py` and `ThinLink.AStepThatOutlastsEveryContactArrives`.
