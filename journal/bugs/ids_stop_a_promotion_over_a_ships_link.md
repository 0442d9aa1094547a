# Shared IDs stop a promotion over a slow link

- **Found by:** a check of the shared IDs.
- **Showed:** `promote` exited with 6 after 2.5 MB, where one small commit was to be fetched.
- **Cause:** The peer sent all its IDs ahead of the data, and they did not count as progress.
- **Fix:** The heir gets the data as any follower does, and then asks for the IDs that it lacks, for half its patience at most.
- **Test:** `tests/faults/pair/ids_stop_a_takeover_over_a_slow_link.py`.
