# A resumed primary goes on beside its rival

**Found by** the developer of groups, with the first test of a primary that is resumed with its memory and meets only a member that lags. The simulator runs one seed twice, and plays the first life's messages to one standby.

**How it showed.** Both lives had committed in one term. When they met, nothing was spliced, but without etcd every status said for ever that a primary was being chosen. With etcd the stale side
is elected again, and by reading nothing stopped it if it had made at least as many versions.

**Cause.** A fence needs a signed version that the primary lacks. Two lives of one memory share an epoch, so the other's version looks like its own.

**Fix.** The chains show it. A standby says that it keeps entries which the primary contradicts, and a primary that has another entry of the same term at that place stops. Polls carry the chain, and
a member that meets such a log names it and the manual's procedure.

**What is left.** The stop is in memory, and is made again at the next contact. It needs the primary to still have that entry, which it keeps for 64 MiB.

**Test.** `Limits.APrimaryThatIsResumedWithItsMemory…` in the simulator.
