# A badly damaged ship refused its delta files

- **Found by** the tester of "known bugs, tried".
- **How it showed:** With 9,000 damaged pages, each file was `CORRUPT`.
- **Cause:** A ticket named only the damage that could be listed.
- **Fix:** Tickets and links make their floors in one place, which asks for everything then. Keys that reads have noted no longer keep the list short of its limit.
- **Test:** `tests/faults/links/badly_damaged_ship_refuses_its_delta_files.py`.

## Again, with reads beside the review

The developer found that the finder's own script still failed. The status showed 4,096 ranges and then 3,862, and the ticket named only those.

- **Cause:** Listed pages and the keys that reads had noted shared one set of 4,096. Reads during a review of 9 s filled it with keys of the same pages, and listed ones were dropped. The short list then passed for whole. A ticket made during that review also named nothing.
- **Fix:** The finder keeps its own pages apart from the reads' keys, which also deletes the scrub's rounds. `TICKET` waits for a review of its own, on the thread that makes them.
- **Test:** `Drafts.KeysThatReadsHaveNotedCrowdNoFoundPageOutOfTheList`, and the same script.
