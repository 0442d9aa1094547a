"""A primary with two cores and a cache of 256 MiB has 200,000 shipments, each of three records and a document
of 2.1 kB. It takes a steady load of overwrites. One ship that missed those shipments calls over a link that
drops every 1.2 s. The primary's memory must stay within 512 MiB beyond its cache.
CONTROL=1 leaves the drops out.
"""
# Takes minutes
import os
import random
import time

from scale_rig import Load, fill, own_mb, ship
from thin_link import ThinLink
from faults import CONTROL, put
from rig import BIN, Node, finish

CACHE_MB, SHIPMENTS = 256, 200_000
primary = Node("primary").init()
primary.program = [
    "taskset",
    "-c",
    ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 2))),
    BIN,
]
primary.primary("--cache-mb", CACHE_MB)
link = ThinLink(primary, 300e3, buffer=128 << 10)
node = ship("ship", link.addr, "--cache-mb", 64)
assert node.reaches(put(primary, "first", "1"), 60)
node.stop()


def pair(i):
    return b"%08d" % i, os.urandom(8).ljust(900 if i % 4 else 2100, b".")


def overwrite(_):
    return "COMMIT", *[word for i in random.sample(range(4 * SHIPMENTS), 100) for word in ("PUT", *pair(i))]


fill(primary, range(4 * SHIPMENTS), pair)
load = Load(primary, overwrite, 150, 5)
time.sleep(5)
calm, beyond = primary.rss_mb("VmHWM") - CACHE_MB, []
node.start()
for _ in range(50):
    time.sleep(1.2)
    if not CONTROL:
        link.drop()
    beyond.append(own_mb(primary) - CACHE_MB)
finish(
    max(beyond) <= 512,
    f"{calm} MiB beyond the cache before, and then each 6 s {beyond[4::5]};"
    f" the ship got {link.carried / 1e6:.1f} MB",
)
