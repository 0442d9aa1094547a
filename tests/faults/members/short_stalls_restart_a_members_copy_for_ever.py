"""A pair's lost member is replaced on an empty directory. The copy, 60 MB at 32 Mbit/s, takes 15 s. Every 10
s the link stalls for one second, and no connection breaks. There are no commits meanwhile.

The newcomer must catch up, as a follower on the same link does in 18 s. It may receive three times the
database. At 200 GB a copy takes hours, so a stall of a second in each of those is enough.

With CONTROL=1 the link never stalls.
"""
import time

import rig
from survivor_rig import primary_alone, received_mb
from faults import CONTROL

MEGABYTES = 60

pair, version = primary_alone(MEGABYTES, megabits=32)
newcomer = pair.members[1].start()
began, stalls = time.time(), 0
while not (done := newcomer.reaches(version, 9)):
    if received_mb(newcomer) > 3 * MEGABYTES or time.time() - began > 200:
        break
    if not CONTROL:
        pair.wiring.cut()
        time.sleep(1)
        pair.wiring.heal()
        stalls += 1
rig.finish(
    done,
    f"after {time.time() - began:.0f} s and {stalls} stalls of 1 s, the newcomer has received"
    f" {received_mb(newcomer):.0f} MB for a database of {MEGABYTES},"
    f" and {'is in step' if done else 'holds nothing'}",
)
