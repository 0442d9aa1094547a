# Heartbeats fill a link of 9.6 kbit/s

- **Found by:** moving the scripts of `--sync-followers` to a pair.
- **Showed:** A pair on such a link, reset every 7 s, acknowledged no commit.
- **Cause:** Heartbeats, polls and joins were more than the link carries, and entries began again on each connection.
- **Fix:** [Those slow down, and entries resume](../a-pair-on-a-thin-link.md).
- **Test:** `tests/faults/pair/heartbeats_fill_a_link_of_9_kbit.py`.
