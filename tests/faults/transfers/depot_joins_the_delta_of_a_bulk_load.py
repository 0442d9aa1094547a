"""A ship has missed a bulk load of 40 MB in 20 commits, and then 2,000 small commits. A depot has missed only
the small ones, and calls just after the ship. A follower joins another's delta only if that adds a fifth to
its bytes, so the depot must get about what it missed.
CONTROL=1 leaves the ship away.
"""
import os
import time

from scale_rig import fill, ship
from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish, until

primary = Node("primary").init().primary("--cache-mb", 256)
to_ship, to_depot = ThinLink(primary, 200e3, buffer=128 << 10), ThinLink(primary, 200e6, buffer=128 << 10)
far, depot = ship("ship", to_ship.addr), ship("depot", to_depot.addr)
assert far.reaches(put(primary, "first", "1"), 30)
far.stop()
assert depot.reaches(fill(primary, range(200_000), lambda i: (f"bulk/{i:07}", os.urandom(200)), 10_000), 60)
depot.stop()
time.sleep(6)
# One of the small ones is too wide for a step, so that no kept steps lead the depot back.
fill(primary, range(5000), lambda i: (f"blank/{i:05}", " " * 1000), 5000)
last = fill(primary, range(2000), lambda i: (f"small/{i % 100}", i), 1)
time.sleep(10)

if not CONTROL:
    far.start()
    assert until(lambda: to_ship.carried > 50e3, 30)
before, began, to_depot.rate = to_depot.carried, time.time(), 2e6
assert depot.start().reaches(last, 90)
carried = to_depot.carried - before
finish(carried < 1e6, f"what it missed took the depot {carried / 1e6:.2f} MB and {time.time() - began:.1f} s")
