# A switchover timed out on slow disks

- **Found by:** [delaying each member's syncs](../checks-in-15-minutes.md) by 300 ms or more.
- **Showed:** `switchover` got `TIMEOUT`, and the group went on under some primary.
- **Cause:** A term and a vote wait for disks, but the waits for them were fixed. The heir stood again, or another member stood, before the votes could come.
- **Fix:** Each of those waits is at least five times the member's own time for a small write of its log, up to 10 s. That time is the least of the last three, so neither one stall nor a large commit counts.
  A candidate's wait begins again once its term is on disk. No lease or promise changed.
- **Cost:** Where a write takes over 150 ms, a standby also waits that much longer before it stands for a lost primary, if it has written in the last 5 s.
  Without that condition, [slow syncs before an idle time](../breaking-the-last-fixes.md) put off a later takeover by 10 s. A member judges the others' disks by its own.
- **Test:** `tests/faults/members/switchover_on_slow_disks_times_out.py`. It also passes with `DELAY_US=600000`.
