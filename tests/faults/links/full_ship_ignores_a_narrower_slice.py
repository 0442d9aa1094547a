"""A slice is given a range that is too large for its ship's disk, so the ship says `no_space`. The operator
takes that range away again, with another that the ship had before. Nothing is committed meanwhile. The ship
must take the narrow slice, and give back the room, by itself.

CONTROL=1 makes one commit after the change.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()

import os
import shutil
import time

from command_rig import value
from ship_rig import follow, issue, ranges, set_slice
from rig import Node, finish, until

p = Node("p").init().primary("--cache-mb", 64)
for batch in range(100):
    p.call("COMMIT", *[w for i in range(1000) for w in ("PUT", f"large/{batch:02}{i:03}", os.urandom(900))])
version = p.call("COMMIT", "PUT", "own/1", "cargo", "PUT", "withdrawn/1", "cargo")
set_slice(p, "aurora", "own/", "withdrawn/")
disk = Disk("disk", 64)
ship = follow(Node("ship", disk.root), p.addr, issue(p, "aurora", "aurora"), "--cache-mb", 16)
assert ship.reaches(version, 30)
set_slice(p, "aurora", "own/", "withdrawn/", "large/")
assert until(lambda: ship.status()["state"] == "no_space", 40), ship.status()
time.sleep(20)

set_slice(p, "aurora", "own/")
if CONTROL:
    p.call("COMMIT", "PUT", "other/1", "cargo")
right = until(
    lambda: ship.status()["state"] == "in_step" and "OUTSIDE" in str(value(ship, "withdrawn/1")), 75
)
finish(
    right,
    f"the ship says {ship.status()['state']},"
    f" with {shutil.disk_usage(disk.root).free >> 20} MiB free and {ranges(ship)}",
)
