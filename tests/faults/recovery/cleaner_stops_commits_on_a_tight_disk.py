"""A primary whose disk takes 3,000 operations a second has a file with the usual waste. Other files then
leave it free room of 15% of its data, plus 16 MB. It takes 200 overwrites a second, and none may wait for 3
s.
CONTROL=1 leaves the other files out. Needs cc and libfuse3-dev.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
import os
import random
import shutil
import time

from scale_rig import Load, fill, setting, slow_down
from rig import TMP, Node, finish

KEYS = setting("KEYS", 3_000_000)
disk = Disk("disk", KEYS // 1500)
primary = Node("primary", disk.root)
primary.state = f"{TMP}/primary.state"
primary.init().primary()


def pair(i):
    return b"k%08d" % i, os.urandom(100).hex().ljust(500)


fill(primary, range(KEYS), pair)
primary.stop()
primary.start()
runs = random.sample(range(0, KEYS, 50), KEYS // 50 // 4)
fill(primary, [i for first in runs for i in range(first, first + 50)], pair)
primary.stop()
store = primary.start().status()["store"]
primary.stop()
room = store["used_bytes"] * 15 // 100 + 16_000_000
if not CONTROL:
    sh("fallocate", "-l", shutil.disk_usage(disk.root).free - room, f"{disk.root}/other")
print(
    f"{store['used_bytes'] >> 20} MiB of data in {primary.disk_mb()},"
    f" and {shutil.disk_usage(disk.root).free >> 20} free"
)
slow_down(disk.root, primary)
assert isinstance(read(primary.start(), "k", 30), list), primary.tail()
load = Load(primary, lambda _: ("COMMIT", "PUT", *pair(random.randrange(KEYS))), 200, 10)
waits = [time.sleep(5) or round(load.longest_wait(), 1) for _ in range(8)]
load.stop()
waits.append(round(load.longest_wait(), 1))
finish(
    max(waits) < 3 and not load.refused,
    f"the longest commit of each 5 s took {waits} s; {load.count} were answered and {load.refused} refused",
)
