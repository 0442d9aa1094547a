"""A ship has 40 MB of its slice's 50 MB when its link drops. While it is away, the primary restarts, and one
short key's prefix is added to the slice. What the ship has built counts toward any later target, so it must
need about the other 10 MB, and repeat at most 10 MiB.

CONTROL=1 leaves the slice as it is.
"""
import os

from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish, until

p = Node("p").init().primary()
for batch in range(50):
    p.call("COMMIT", *[w for i in range(1000) for w in ("PUT", f"own/{batch:02}{i:03}", os.urandom(1000))])
set_slice(p, "aurora", "own/")
link = ThinLink(p, 5_000_000)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"))
assert until(lambda: link.carried > 40_000_000, 60, 0.002)
link.down = True
link.drop()

p.stop()
version = p.start().call("COMMIT", "PUT", "port/1", "cargo")
if not CONTROL:
    set_slice(p, "aurora", "own/", "port/")
link.down, before = False, link.carried
assert ship.reaches(version, 60)
rest = link.carried - before
finish(rest < 21_000_000, f"it had {before} bytes of 50 MB, and was then sent {rest}")
