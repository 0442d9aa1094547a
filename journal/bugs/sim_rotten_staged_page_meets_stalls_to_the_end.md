# In the simulator, a fleet did not settle after a transfer started over

- **Found by:** the simulator, cluster seed 4003745 at cc45801.
- **Showed:** Three followers were still catching up after two minutes. Each gained about 6 kB/s throughout, under stalls, with 503-byte chunks and one worker.
- **Cause:** One follower's file had rotted during a transfer of 488 kB. It met the damage at the end and started over, as it must if a staged page is bad. The model took that for a follower that keeps starting over, and so never ended the stalls.
- **Fix:** A follower whose disk was damaged, and that has just refused a transfer, may start over once in a wait. It must still gain in that slice and every other, and the two minutes stay.
- **Test:** That seed, and `LongStalls.*` for the rest of the rule.
