"""A ship gets 2 MB of a scan of 4 MB. The scan is replaced, and from then on each contact carries 1.5 MB, and
the primary restarts between them. The ship needs four more contacts for the new scan, and may take ten.
CONTROL=1 restarts the ship once, after its first contact for the new scan.
"""
import os

from faults import CONTROL, put, read
from rig import Node, finish
from thin_link import ThinLink

primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr)
assert ship.reaches(put(primary, "booking", "cargo"), 60)
link.cut()
put(primary, "scan", os.urandom(4_000_000))
primary.stop(), primary.start(), read(primary, "booking", 60)  # or it goes as one frame
link.contact(2_000_000, lambda: False)
link.cut()
scan = os.urandom(4_000_000)
version, before = put(primary, "scan", scan), link.carried

for contacts in range(1, 11):
    primary.stop(), primary.start(), read(primary, "booking", 60)
    if CONTROL and contacts == 2:
        ship.stop(), ship.start()
    if done := link.contact(1_500_000, lambda: ship.status().get("version", 0) >= version):
        break
finish(
    done and read(ship, "scan", 60)[2] == [scan],
    f"after {contacts} contacts and {(link.carried - before) / 1e6:.0f} MB the ship"
    f" {'has' if done else 'lacks'} the scan",
)
