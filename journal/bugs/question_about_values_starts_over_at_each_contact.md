# A question about values started over at each contact

- **Found by** the tester of "failures at scale".
- **How it showed:** A delta of 550 kB was never begun on a link that dropped every 6 s.
- **Cause:** The question does not resume, and only those that arrived whole counted as tries.
- **Fix:** The source counts the tries, and sends a plain delta after three. That came with its surveys.
- **Test:** `tests/faults/links/question_about_values_starts_over_at_each_contact.py`.
