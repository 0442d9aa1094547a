"""A follower with 3 million records, a cache of 36 MB and a disk of 3,000 operations a second keeps in step
with 4,000 scattered changes a second. It is off for 45 s, and an ordinary delta would take it about as long,
as would each further one. It must be in step within 200 s of its start.
CONTROL=1 starts it again at once. Needs cc and libfuse3-dev.
"""
from faults import CONTROL, own_mounts

own_mounts()
import os
import random
import time

from scale_rig import Load, fill, own_mb, ship, slow_down
from rig import TMP, Node, finish, until

KEYS, root = 3_000_000, f"{TMP}/disk"
primary = Node("primary").init().primary()


def pair(i, count=0):
    return b"k%08d" % i, b"%08d,%b" % (count, random.Random(i).randbytes(40).hex().encode().ljust(200, b"."))


def change(count):
    return "COMMIT", *[word for i in random.sample(range(KEYS), 10) for word in ("PUT", *pair(i, count))]


last = fill(primary, range(KEYS), pair)
os.mkdir(root)
follower = ship("follower", primary.addr, "--cache-mb", 36, root=root)
assert follower.reaches(last, 100)
follower.stop()
slow_down(root, follower)
follower.start()
load = Load(primary, change, 400, 10)
assert until(lambda: follower.status()["state"] == "in_step" and follower.status()["blind_steps"], 60)

follower.kill()
time.sleep(0 if CONTROL else 45)
follower.start()
began, lags = time.time(), []
while not (in_step := until(lambda: follower.status()["state"] == "in_step", 20)) and len(lags) < 9:
    lags.append(follower.status()["lag_ms"] // 1000)
finish(
    in_step,
    f"after {time.time() - began:.0f} s it is {follower.status()['state']}, with {own_mb(follower)} MiB;"
    f" its lag each 20 s was {lags} s",
)
