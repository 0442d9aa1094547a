"""A ship has missed the building of an index: 100,000 keys of 200 bytes with empty values, in ten commits. It
has also missed 5 MB of records and 2,000 small commits. A depot has the index, and calls just after the ship.
A follower joins another's delta only if that adds a fifth to its bytes, so the depot must get about 5 MB.
CONTROL=1 has the same bytes in the values, under short keys.
"""
import os
import time

from scale_rig import fill, ship
from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish, until


def entry(i):
    return (b"index/%07d" % i, os.urandom(194)) if CONTROL else (b"index/" + os.urandom(194), "")


primary = Node("primary").init().primary("--cache-mb", 256)
to_ship, to_depot = ThinLink(primary, 200e3, buffer=128 << 10), ThinLink(primary, 200e6, buffer=128 << 10)
far, depot = ship("ship", to_ship.addr), ship("depot", to_depot.addr)
assert far.reaches(put(primary, "first", "1"), 30)
far.stop()
assert depot.reaches(fill(primary, range(100_000), entry, 10_000), 60)
depot.stop()
time.sleep(6)
# This is too wide for a step, so no kept steps lead the depot back.
fill(primary, range(5000), lambda i: (f"record/{i:05}", os.urandom(1000)), 5000)
last = fill(primary, range(2000), lambda i: (f"small/{i % 100}", i), 1)
time.sleep(10)

far.start()
assert until(lambda: to_ship.carried > 50e3, 30)
before, to_depot.rate = to_depot.carried, 4e6
assert depot.start().reaches(last, 90)
carried = to_depot.carried - before
finish(carried < 8e6, f"the depot lacked 5 MB, and was sent {carried / 1e6:.1f}")
