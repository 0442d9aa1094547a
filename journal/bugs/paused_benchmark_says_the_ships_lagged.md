# A paused benchmark said that the ships lagged

- **Found by** the tester of a large fleet.
- **Showed** as five of five ships that "did not get in step", after the driver alone stood still for 2.3 s.
- **Cause:** a tick's lag ran until the driver saw the reply.
- **Fix:** a thread notes the driver's own stalls of 0.25 s or more. They are taken out of each lag, and reported. The cost: a real lag within such a stall goes unseen. The report also says when a follower was last late.
- **Test:** `checks/paused_benchmark_says_the_ships_lagged`.
