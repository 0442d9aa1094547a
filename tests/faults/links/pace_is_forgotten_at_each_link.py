"""A follower with `--pace 60s` must not be sent an update whenever the primary restarts, and stays in step.

`--pace` is "the least time between updates". CONTROL=1 leaves the restarts out.
"""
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
began, seen, states = time.time(), {ship.call("VERSION")[0]}, set()
for _ in range(4):
    put(primary, "position", os.urandom(100_000))
    if not CONTROL:
        primary.kill()
        primary.start()
    time.sleep(4)
    seen.add(ship.call("VERSION")[0])
    states.add(ship.status()["state"])
finish(
    len(seen) <= 2 and states == {"in_step"},
    f"{len(seen) - 1} updates in {time.time() - began:.0f} s, at a pace of 60 s; it was {states}",
)
