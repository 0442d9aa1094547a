# A follower whose clocks all stopped understates its lag (K16)

- Found by: reading. Shown by the developer of the fleet, with libfaketime.
- Showed: after 15 s frozen, and with its link down, `in_step` with 72 ms. It said `offline` 1.5 s later, and its lag stayed 15 s too low.
- Cause: nothing on that machine counted the time. With a link, the first heartbeat from the future makes it forget its dates.
- Fix: none is possible for the lag. In one history the link goes down. In the other it goes down, and the machine also stands still for an hour with
  its clocks. The follower reads the same clocks and the same bytes in both, so any finite lag that it reports can be too low.
- The first 1.5 s of `in_step` could be avoided, if every request for status waited for a new proof from the primary. That was not built. `INFO`, which Redis clients send
  as they connect, would take a round trip to the primary, and 1.5 s when the link has just failed. A quiet follower would spend bytes on each.
- The primary's row for that follower is right, since its own clock dates the reports.
- Test: `tests/faults/fleet/follower_whose_clocks_stopped_understates_its_lag.py`, which is expected to fail.
