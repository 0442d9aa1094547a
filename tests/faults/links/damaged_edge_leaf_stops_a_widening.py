"""A ship holds `a/` and `b/04`. While it is away, a sector with the last records of `a/` goes bad, and its
slice is widened to `a/` and `b/`. Back on a sound link, it must be mended and get the wider slice.

CONTROL=1 has the bad sector in the middle of `a/`.
"""
import random

from rot import spoil
from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish, until

chance = random.Random(1)
p = Node("p").init().primary()
records = {f"{owner}/{n:04}": chance.randbytes(200) for owner in "ab" for n in range(600)}
version = p.call("COMMIT", *[word for record in records.items() for word in ("PUT", *record)])
set_slice(p, "aurora", "a/", "b/04")
link = ThinLink(p)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"), "--source", link.addr)
assert ship.reaches(version, 30)
ship.stop()

assert spoil(ship, records["a/0300" if CONTROL else "a/0599"][100:130])
set_slice(p, "aurora", "a/", "b/")
version = put(p, "a/urgent", "divert")
before = link.carried
ship.start()
well = ship.reaches(version, 30) and until(lambda: ship.status()["damaged_ranges"] == 0, 10)
status = ship.status()
finish(
    well,
    f"the ship {'has' if status['version'] >= version else 'lacks'} the commit, and was sent"
    f" {link.carried - before} bytes for a database of 250 kB; it says: {status['state_reason']}",
)
