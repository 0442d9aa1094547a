# Prints start again at each contact

- **Found by:** a check, with 200 edited values of 200 kB and a link that drops every 100 kB.
- **Showed:** In 57 contacts the follower sent 5.7 MB, and stayed at its version.
- **Cause:** Each link asked for all prints again.
- **Fix:** A follower answers three times for one version, and then takes the values whole, which can be resumed. Resuming the prints would cost fewer bytes.
- **Test:** `tests/faults/links/question_about_values_starts_over_at_each_contact.py`, for a question that never arrives whole.
