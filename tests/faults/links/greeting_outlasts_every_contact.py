"""A ship's slice has 256 prefixes of 400 random digits, and each of its contacts carries 28 kB, which is less
than that definition. It must get a commit of 100 kB within ten contacts.
CONTROL=1 has long contacts.
"""
import os

from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish

p = Node("p").init().primary()
prefixes = [os.urandom(200).hex() for _ in range(256)]
version = p.call("COMMIT", "PUT", prefixes[0] + "state", "loaded")
set_slice(p, "aurora", *prefixes)
link = ThinLink(p)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"))
assert ship.reaches(version, 60)

link.cut()
version = p.call("COMMIT", "PUT", prefixes[0] + "scan", os.urandom(100_000))
for contacts in range(1, 11):
    if reached := link.contact(
        10_000_000 if CONTROL else 28_000, lambda: ship.status()["version"] >= version
    ):
        break
finish(reached, f"after {contacts} contacts the ship {'has' if reached else 'lacks'} the commit")
