# One pause left a fast link with a trickle of IDs

- **Found by:** a check of the shared IDs.
- **Showed:** 33 s after a follower's last pause of 2.5 s, and still after 150 s, about 95% of the newest acknowledged commits applied again after a promotion.
- **Cause:** The pause made the link count as narrow. Only a sample over 256 KiB/s undid that, and a light load never gives one.
- **Fix:** For IDs, a link counts as narrow only for 20 s after data last queued on it. One that really is narrow queues again. The packing of bodies and the passing of steps judge as before.
- **Left:** For those 20 s a follower can confirm a version without all its IDs.
- **Test:** `tests/faults/pair/one_pause_stops_ids_for_good.py`.
