"""A follower with a small cache and a disk of 3,000 operations a second keeps in step with 4,000 scattered
changes a second. It is killed, starts again after 30 s, and gets in step by a delta. Nothing else changes, so
its lag must stay under 8 s for the next 50.
CONTROL=1 leaves the kill out. Needs cc and libfuse3-dev.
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


last = fill(primary, range(KEYS), pair)
os.mkdir(root)
follower = ship("follower", primary.addr, "--cache-mb", 12, root=root)
assert follower.reaches(last, 100)
follower.stop()
slow_down(root, follower)
follower.start()
load = Load(primary, change, 400, 10)
time.sleep(10)
assert until(lambda: follower.status()["state"] == "in_step", 20) and follower.status()["blind_steps"]

time.sleep(5)
if not CONTROL:
    follower.kill()
time.sleep(65 if CONTROL else 30)
if not CONTROL:
    follower.start()
assert until(lambda: follower.status()["state"] == "in_step", 120)
lags, moved = [], []
for _ in range(10):
    time.sleep(5)
    status = follower.status()
    lags.append(status["lag_ms"] // 1000), moved.append(
        (status["store"]["pages_moved"], status["blind_steps"])
    )
print("pages that its cleaner has moved, and blind steps:", moved)
finish(max(lags) < 8, f"once it was in step, its lag each 5 s was {lags} s")
