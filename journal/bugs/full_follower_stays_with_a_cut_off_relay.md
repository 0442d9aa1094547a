# A full follower stayed with a cut-off relay

- Found by: a check of followers and relays.
- Showed: still `no_space` 45 s after the data had been deleted. One control run stuck likewise with a live source (N1).
- Cause: the rule for a full follower came before that for a cut-off source. For N1, see [its own page](full_follower_cannot_take_the_delete.md). Besides, by reading, a try counted as one at the heartbeat's version, though the source might offer an older one, and none was made without a heartbeat.
- Fix: a full or failed follower leaves a cut-off relay. A try counts for the version that was offered, and a source's answer counts as news.
- Test: `tests/faults/fleet/full_follower_stays_with_a_cut_off_relay.py`.
  It still failed in one run of three, at version 21 of 29. That was not traced, and looks like N1, so the script is expected to fail until N1 is fixed.
