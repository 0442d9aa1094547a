"""A ship has missed 40,000 commits, of 40 MB. A depot has them all, and misses one more. The primary
restarts, and the ship calls just before the depot. A skip costs followers nothing, and a follower joins
another's delta only if that adds a fifth to its bytes, so the depot must get about one commit.
CONTROL=1 leaves the restart out.
"""
import os
import time

from scale_rig import Load, ship
from thin_link import ThinLink
from faults import CONTROL, put, read
from rig import Node, finish, until

primary = Node("primary").init().primary("--cache-mb", 256)
to_ship, to_depot = ThinLink(primary, 200e3, buffer=128 << 10), ThinLink(primary, 200e6, buffer=128 << 10)
far, depot = ship("ship", to_ship.addr), ship("depot", to_depot.addr)
assert far.reaches(put(primary, "first", "1"), 30)
far.stop()
load = Load(primary, lambda n: ("COMMIT", "PUT", f"shipment/{n:07}", os.urandom(1000)), 20_000, 100)
until(lambda: load.count >= 40_000, 60)
assert depot.reaches(load.stop(), 60)
depot.stop()
time.sleep(6)  # until the primary makes no more steps

if not CONTROL:
    primary.stop()
    read(primary.start(), "first", 30)
last, to_depot.rate = put(primary, "one more", "1"), 2e6
far.start()
assert until(lambda: to_ship.carried > 50e3, 30)
before, began = to_depot.carried, time.time()
assert depot.start().reaches(last, 90)
carried = to_depot.carried - before
finish(
    carried < 1e6, f"one short commit took the depot {carried / 1e6:.2f} MB and {time.time() - began:.1f} s"
)
