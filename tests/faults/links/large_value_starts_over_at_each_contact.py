"""While a ship is out of touch, the primary takes one scanned document of 4 MB. Each of the ship's contacts
carries 1.5 MB, and by the next the primary no longer has the body that it was sending: it keeps one for 10
minutes, and here it restarts instead. The ship must have the document within eight contacts.
CONTROL=1 leaves out the restarts.
"""
import os

from thin_link import ThinLink
from faults import CONTROL, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr)
assert ship.reaches(put(primary, "booking", "cargo"), 60)
link.cut()
version = put(primary, "scan", os.urandom(4_000_000))
before = link.carried

for contacts in range(1, 9):
    if not CONTROL:
        primary.stop(), primary.start(), read(primary, "booking")
    if done := link.contact(1_500_000, lambda: ship.status()["version"] >= version):
        break
finish(
    done,
    f"after {contacts} contacts and {(link.carried - before) / 1e6:.0f} MB the ship"
    f" {'has' if done else 'lacks'} the document of 4 MB",
)
