# `promote` names a ship that it told as unheard

- **Found by:** reading the guarantees.
- **Showed:** It said that there was no word of a ship that had saved its jump.
- **Cause:** The names came from the first survey alone, and left out callers that a relay still fed.
- **Fix:** Any node that has answered or called is heard.
- **Test:** `tests/faults/promotion/promote_names_a_told_ship_as_unheard.py`.
