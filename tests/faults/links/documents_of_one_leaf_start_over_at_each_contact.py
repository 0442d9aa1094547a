"""While a ship is out of touch, the primary takes 50 scanned documents of 500 kB under neighbouring keys.
Each of the ship's contacts carries 15 MB, and by the next the primary no longer has the body that it was
sending: it keeps one for 10 minutes, and here it restarts instead. GAP=620 waits that out.

What a follower has built counts toward any later body, so that one with only short contacts still gets there.
The ship must have the 25 MB within eight contacts.
CONTROL=1 puts the same documents under keys that lie apart.
"""
import os
import time

from thin_link import ThinLink
from faults import CONTROL, put, read
from rig import Node, finish

GAP, CONTACTS = int(os.environ.get("GAP", 0)), int(os.environ.get("CONTACTS", 8))

primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr)
bookings = [x for i in range(5000) for x in ("PUT", f"booking/{i:04}", os.urandom(100))]
assert ship.reaches(primary.call("COMMIT", *bookings), 60)
link.cut()
for i in range(50):
    version = put(
        primary, f"booking/{100 * i:04}/scan" if CONTROL else f"scan/{100 * i:04}", os.urandom(500_000)
    )
before = ship.status()["fleet_bytes_received"]

for contacts in range(1, CONTACTS + 1):
    if GAP:
        time.sleep(GAP if contacts > 1 else 30)
    else:
        primary.stop(), primary.start(), read(primary, "booking/0000")
    if done := link.contact(15_000_000, lambda: ship.status()["version"] >= version):
        break
finish(
    done,
    f"after {contacts} contacts and {(ship.status()['fleet_bytes_received'] - before) / 1e6:.0f} MB the ship"
    f" {'has' if done else 'lacks'} the 25 MB of documents",
)
