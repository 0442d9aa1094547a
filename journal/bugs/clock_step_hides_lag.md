# A step of the primary's clock hid lag (N11)

- Found by: a check of followers and relays, by reading.
- Showed: up to 250 ms too little.
- Cause: a version was dated by its commit time, if that lay within 250 ms of a heartbeat's.
- Fix: only heartbeats date a version. Under load the lag reads up to 250 ms higher.
- Test: `tests/fleet/clock_test.cpp`.
