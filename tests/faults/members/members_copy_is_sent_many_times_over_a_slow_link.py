"""A pair's lost member is replaced on an empty directory, over a steady link of 2 Mbit/s that loses nothing.
The database has 8 MB, which the link carries in 32 s. There are no commits meanwhile.

The newcomer must catch up having received less than twice the database, as a follower does.

With CONTROL=1 the link has 16 Mbit/s, so that a piece of the copy takes less than 1.5 s.
"""
import time

import rig
from survivor_rig import primary_alone, received_mb
from faults import CONTROL

MEGABYTES = 8

pair, version = primary_alone(MEGABYTES, megabits=16 if CONTROL else 2)
newcomer = pair.members[1].start()
began = time.time()
while not (done := newcomer.reaches(version, 1)):
    if received_mb(newcomer) > 2 * MEGABYTES or time.time() - began > 200:
        break
rig.finish(
    done,
    f"after {time.time() - began:.0f} s the newcomer has received {received_mb(newcomer):.1f} MB for a"
    " database of"
    f" {MEGABYTES}, and {'is in step' if done else 'is still copying'}",
)
