"""A follower with a small cache and a disk of 3,000 operations a second keeps in step with 4,000 scattered
changes a second, by blind steps over loopback. It is paused once for 12 s. Its link is idle and its source
has every patch, so it must be in step again within 30 s.
CONTROL=1 kills it for those 12 s instead, so that it comes on a new link. Needs cc and libfuse3-dev.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, own_mounts

own_mounts()
import os
import random
import signal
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

follower.kill() if CONTROL else follower.proc.send_signal(signal.SIGSTOP)
time.sleep(12)
follower.start() if CONTROL else follower.proc.send_signal(signal.SIGCONT)
lags, blind = [], []
for _ in range(12):
    time.sleep(5)
    status = follower.status()
    lags.append(status["lag_ms"] // 1000), blind.append(status["blind_steps"])
print("blind steps:", blind)
finish(max(lags[5:]) < 10, f"its lag each 5 s afterwards was {lags} s")
