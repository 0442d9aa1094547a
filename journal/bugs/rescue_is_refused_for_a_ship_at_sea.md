# The rescue of a replaced file was refused for a ship at sea

- Found by: a check of the operator's tools.
- Showed: exit 6, where 0.2.0 passed.
- Cause: a primary closed its list only once that was saved, and one that has stopped writing saves nothing.
- Fix: it also closes an unsaved list if each absent follower is absent in the saved one. A run that follows an unclosed list takes those for newcomers, so none can confirm what the closed list excuses.
- Test: `tests/faults/promotion/rescue_is_refused_for_a_ship_at_sea.py`.
