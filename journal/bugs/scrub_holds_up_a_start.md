# The scrub held up a start from lists

- **Found by:** a [small model](../reads-after-a-restart.md#the-starts-that-took-over-11-s), and the stacks of its threads. No release had the uncounted reads.
- **Showed:** On a disk of 150 operations a second, a follower served 11 to 19 s after a power loss, and had no source until then.
- **Cause:** The scrub limits its reads of the device, but a listed leaf's were not counted. It also kept the lock on the list of damage, which a follower needs to ask for data, on the thread that then lets it serve.
- **Fix:** Listed pages count, the scrub reads without that lock, and it waits while the follower catches up.
- **Test:** `ListedStarts.AScrubOfListedPagesKeepsToItsShareOfTheDisk`, `Scrub.DamageCanBeListedWhileItWaitsForTheDisk`
