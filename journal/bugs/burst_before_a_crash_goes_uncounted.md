# A burst just before a crash went uncounted

- **Found by:** a tester of the fixes, as [part of another bug](crash_in_a_burst_forgets_the_months_bytes.md).
- **Showed:** An idle follower with a budget was killed 1.5 MB into a commit, and started with a count that lacked most of it.
- **Cause:** After an idle spell the saved count leads by only 256 KiB, and nothing held the source back until the next save.
- **Fix:** The follower gives its source credit for three quarters of what the saved count covers, and the source's meter holds data to that.
  Reading less from the link was the first idea, and was not built: the sender would still fill the buffers of the kernel and of any proxy, and the carrier counts those bytes.
- **Cost:** A burst gathers speed over a few saves and round trips. In the simulator, 6 MB over 8 Mbit/s with a round trip of 600 ms take 9.2 s with a budget, and 7.9 without. With half the lead they took 13.2. A hung disk now holds up a budgeted follower's data.
- **Left:** When the lead shrinks after a burst, the source has the larger credit until it hears of that. A tester [reached this](second_burst_before_a_crash_goes_uncounted.md). A source of 0.4.0 takes no credit.
- **Test:** `tests/faults/links/burst_before_a_crash_goes_uncounted.py`, and `ThinLink.APowerLossAtAnyMomentOfABurstForgetsNoBytes`.

That slower start also showed that `followers` missed what a stopping follower had used since its last report. It now gets a last one.
