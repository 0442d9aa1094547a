# A ship that came back to a full list dropped its link

- **Found by:** a check of the changes to promotions.
- **Showed:** 123 dropped links in 25 s, and no new version.
- **Cause:** It kept rows of its older list up to the limit, and then refused any change that added one.
- **Fix:** Those rows make way, as they do when a whole list comes.
- **Test:** `tests/faults/limits/ship_back_to_a_full_list_drops_its_link.py`.
