"""A primary and a relay have several times their caches of data. Eight followers return to them over slow
links, each from another version, while commits come as fast as four clients can send them. Beyond its cache
the primary must need at most 512 MiB, and each other node 128.
CONTROL=1 leaves the followers off.
"""
import os
import random
import time

from scale_rig import Load, fill, own_mb, ship
from faults import CONTROL, put
from rig import Node, finish

KEYS, CACHE_MB = 400_000, 64
primary = Node("primary").init().primary("--cache-mb", CACHE_MB)
relay = Node("relay").follower(primary.addr, "--cache-mb", CACHE_MB)
slow = ("--cache-mb", CACHE_MB, "--max-rate", "2MB", "--network-threads", 1)
ships = [ship(f"ship{i}", (relay if i % 2 else primary).addr, *slow) for i in range(8)]


def pair(i):
    return b"%08d" % i, os.urandom(50).ljust(900, b".")


def overwrite(_):
    return "COMMIT", *[word for i in random.sample(range(KEYS), 100) for word in ("PUT", *pair(i))]


for number, node in enumerate(ships):
    assert node.reaches(put(primary, "left", number), 120)
    node.stop()
    fill(primary, range(number, KEYS, 32), pair)
assert relay.reaches(fill(primary, range(KEYS), pair), 120)

loads = [Load(primary, overwrite, 1e6, 10) for _ in range(4)]
nodes, peaks = [primary, relay], {}
for turn in range(150):
    if turn % 10 == 0 and turn // 10 < len(ships) and not CONTROL:
        nodes.append(ships[turn // 10].start())
    time.sleep(0.2)
    for node in nodes:
        peaks[node.name] = max(peaks.get(node.name, 0), own_mb(node) - CACHE_MB)
finish(
    all(peak <= (512 if name == "primary" else 128) for name, peak in peaks.items()),
    f"after {100 * sum(load.count for load in loads)} overwrites, the MiB beyond the caches were {peaks}",
)
