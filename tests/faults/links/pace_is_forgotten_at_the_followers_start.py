"""A follower with `--pace 60s` is sent an update whenever it restarts.

`--pace` is "the least time between updates". CONTROL=1 leaves the restarts out.
"""
# Known issue: pace-forgotten
import os
import time

from faults import CONTROL, put
from pair_rig import follow
from rig import Node, finish

primary = Node("p").init().primary("--cache-mb", 16)
version = put(primary, "position", "0")
ship = follow(Node("ship"), primary, options=("--pace", "60s"), relays=False)
assert ship.reaches(version, 20)
time.sleep(2)
began, seen = time.time(), {ship.call("VERSION")[0]}
for _ in range(4):
    put(primary, "position", os.urandom(100_000))
    if not CONTROL:
        ship.stop()
        ship.start()
    time.sleep(4)
    seen.add(ship.call("VERSION")[0])
finish(len(seen) <= 2, f"{len(seen) - 1} updates in {time.time() - began:.0f} s, at a pace of 60 s")
