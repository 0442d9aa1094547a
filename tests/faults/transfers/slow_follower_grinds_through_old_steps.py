"""A follower with a cache of 2 MB and a disk of 3,000 operations a second falls behind in a burst of 200,000
scattered changes. Then commits stop. A snapshot takes it seconds, and a delta about a minute, so it must have
the last version within 100 s.
CONTROL=1 stops it during the burst, and restarts the primary, so that it gets a delta. Needs cc and
libfuse3-dev.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, own_mounts

own_mounts()
import os
import random
import time

from scale_rig import Load, fill, ship, slow_down
from rig import TMP, Node, finish, until

KEYS, root = 1_000_000, f"{TMP}/disk"
primary = Node("primary").init().primary()


def pair(i, count=0):
    return b"k%08d" % i, b"%08d,%b" % (count, random.Random(i).randbytes(40).hex().encode().ljust(200, b"."))


def change(count):
    return "COMMIT", *[word for i in random.sample(range(KEYS), 10) for word in ("PUT", *pair(i, count))]


os.mkdir(root)
follower = ship("follower", primary.addr, "--cache-mb", 2, root=root)
assert follower.reaches(1, 30)
follower.stop()
slow_down(root, follower)
last, began = fill(primary, range(KEYS), pair), time.time()
assert follower.start().reaches(last, 100)
whole = time.time() - began

if CONTROL:
    follower.stop()
load = Load(primary, change, 1000, 10)
until(lambda: load.count >= 20_000, 60)
last = load.stop()
if CONTROL:
    primary.stop(), primary.start(), follower.start()
began = time.time()
arrived = follower.reaches(last, 100)
finish(
    arrived,
    f"all the data took {whole:.0f} s; {time.time() - began:.0f} s after the burst it lacks "
    f"{max(0, last - follower.status()['version'])} of {load.count} commits",
)
