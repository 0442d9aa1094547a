"""A primary with four cores and a cache of 256 MiB has 200,000 shipments, each of three records and a
document of 2.1 kB. It takes a steady load of overwrites. 48 ships that missed those shipments return, two a
second, over slow links. The primary's memory must stay within 512 MiB beyond its cache, however many return.
CONTROL=1 makes the documents as short as the records. SHIPS=N changes the number of ships.
"""
import os
import random
import time

from scale_rig import Load, fill, own_mb, setting, ship
from faults import CONTROL, put
from rig import BIN, Node, finish

CACHE_MB, SHIPS, SHIPMENTS = setting("CACHE", 256), setting("SHIPS", 48), setting("SHIPMENTS", 200_000)
primary = Node("primary").init()
cores = sorted(os.sched_getaffinity(0))
primary.program = [
    "taskset",
    "-c",
    ",".join(map(str, random.sample(cores, min(setting("CORES", 4), len(cores))))),
    BIN,
]
primary.primary("--cache-mb", CACHE_MB)
first = put(primary, "first", "1")
slow = ("--cache-mb", 16, "--max-rate", "300kB", "--network-threads", 1)
ships = [ship(f"ship{i}", primary.addr, *slow, wait=0) for i in range(SHIPS)]
for node in ships:
    assert node.reaches(first, 60)
    node.stop()


def pair(i):
    return b"%08d" % i, os.urandom(8).ljust(2100 if i % 4 == 0 and not CONTROL else 900, b".")


def overwrite(_):
    return "COMMIT", *[word for i in random.sample(range(4 * SHIPMENTS), 100) for word in ("PUT", *pair(i))]


fill(primary, range(4 * SHIPMENTS), pair)
load = Load(primary, overwrite, 150, 5)
time.sleep(5)
calm, held, began = primary.rss_mb("VmHWM") - CACHE_MB, 0, time.time()
for turn in range(SHIPS + 20):
    if turn < SHIPS:
        ships[turn].start(0)
    time.sleep(0.5)
    status = primary.status()
    held = max(held, status["store"]["held_memory_bytes"] >> 20)
    if turn % 8 == 7:
        print(f"{min(turn + 1, SHIPS)} ships: {own_mb(primary) - CACHE_MB} MiB beyond the cache, {held} held")
peak = primary.rss_mb("VmHWM") - CACHE_MB
finish(
    peak <= 512,
    f"{calm} MiB beyond the cache before, and {peak} with {SHIPS} ships,"
    f" at {100 * load.count / (time.time() - began + 5):.0f} "
    f"overwrites a second; old versions held {held} MiB, for {status['bodies_encoded']} bodies",
)
