"""A relay with a full cache of 1,536 MiB, the default, feeds one ship, whose link goes silent during a burst
of commits. The relay's memory must stay within 128 MiB beyond its cache.
CONTROL=1 leaves the link up. CACHE=N changes the cache.
"""
# Takes minutes
import os
import random
import time

from scale_rig import Load, fill, own_mb, setting, ship
from thin_link import ThinLink
from faults import CONTROL
from rig import Client, Node, finish

CACHE_MB = setting("CACHE", 1536)
KEYS = 1100 * CACHE_MB
primary = Node("primary").init().primary("--cache-mb", 256)
relay = Node("relay").follower(primary.addr, "--cache-mb", CACHE_MB)
link = ThinLink(relay, 100e6, buffer=128 << 10)
node = ship("ship", link.addr, "--cache-mb", 256)
last = fill(primary, range(KEYS), lambda i: (b"%08d" % i, os.urandom(8).ljust(900, b".")))
assert node.reaches(last, 120)
reader = Client(relay.port)
for _ in range(6):  # until its cache is full
    for at in range(0, KEYS, 400):
        reader("READ", *[b"%08d" % i for i in range(at, at + 400, 4)])
    store = relay.status()["store"]
    if store["cached_bytes"] + store["unsaved_bytes"] > 0.9 * (CACHE_MB << 20):
        break
print(store)


def overwrite(_):
    first = random.randrange(KEYS - 100)
    return "COMMIT", *[
        word for i in range(first, first + 100) for word in ("PUT", b"%08d" % i, os.urandom(900))
    ]


def peak(seconds):
    return max(time.sleep(0.2) or own_mb(relay) - CACHE_MB for _ in range(5 * seconds))


load = Load(primary, overwrite, 140, 2)
before = peak(15)
link.silent = not CONTROL
after = [peak(5) for _ in range(6)]
finish(
    max(after) <= 128, f"the relay had {before} MiB beyond its cache of {CACHE_MB}, and then each 5 s {after}"
)
