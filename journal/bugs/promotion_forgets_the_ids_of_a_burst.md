# A follower confirmed a burst without its IDs

- **Found by:** a check of the clients.
- **Showed:** Under `--sync-followers 1`, 3,456 to 9,472 of 20,000 acknowledged commits with no `SINCE` applied again after a promotion.
- **Cause:** Only the newest 64 KiB of IDs, or what fitted a window that had seen little traffic, went ahead of a step. The step went anyway.
- **Fix:** Where commits wait for followers, IDs go oldest first within the window, and the data waits for them. A wait of over a second and four round trips ends, and the link is then left as before for 30 s, as are capped, paced and narrow ones. Sending them all at once would starve a slow link that is not yet known to be slow.
- **Left:** Such a link can still confirm a version without all its IDs. That is in the known issues.
- **Test:** `tests/faults/pair/takeover_forgets_the_ids_of_a_burst.py`.
