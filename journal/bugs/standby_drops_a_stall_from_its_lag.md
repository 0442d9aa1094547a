# A standby drops a stall from its lag

In [the recorded check](../promises-of-0.6.0.md) a starved standby once gave a lag of 1,394 ms, where at least 1,424 had passed. A member works out its lag on its loop, and a reader adds the time since.
That time was noted after the lag had been worked out, so a stall of the thread between the two counted in neither. 0.5.0 does the same.

It is now noted first, which can only overstate the lag. The cause is from reading. No test shows it, since the simulator's clock stands still within a turn, and the stall must fall within microseconds.
