# A rotation left a transfer of the retired key, and a follower never loaded

**Seen** once in [a recorded run](../promises-of-0.6.0.md). The key was rotated while a follower took a snapshot. It then refused the rest every 2 s, with
"its header is not the primary's", until the run ended two minutes later. Nothing was lost or wrong.

**Cause.** After a rotation a source refuses callers until it has a version of the new key, and then drops all that it has ready. It looked at the node's newest version.
But bodies end at the head of the chain of steps, which trails that while a step is being encoded. A body that began in that moment had the old signature, and was not dropped.
The rest of a broken transfer may end at any later version, so the follower was given the same body at each try, and each try kept it alive.

**Fix.** The source waits for the head too. And a body whose target has a retired key is never shared or sent again, since the heads of paced chains trail for longer.

**Test.** `Rotations.ALongTransferEndsThoughItsSourceWasSlowToTakeUpTheKey` stalls tasks around a rotation. It failed for 3 seeds of 400, and with the first change for none.
There the follower meets the old signature sooner, and leaves its source. No test needs the second change.
