"""Six sectors go bad on a ship, in six of its 600 scanned documents. Their repair brings those documents'
leaves, or 12 MB. Each of the ship's contacts carries 6 MB, and by the next the primary no longer has the body
that it was sending: it keeps one for 10 minutes, and here it restarts instead. GAP=620 waits that out.

What a follower has built counts toward any later body, so the ship must be mended and have the primary's new
commit within eight contacts.
CONTROL=1 has no damage, but the same 12 MB to fetch since they were overwritten.
"""
import os
import random
import time

from thin_link import ThinLink
from faults import CONTROL, put, read
from rig import Node, finish, until

GAP, CONTACTS = int(os.environ.get("GAP", 0)), int(os.environ.get("CONTACTS", 8))
chance = random.Random(1)


def documents(count):
    return [x for i in range(count) for x in ("PUT", f"scan/{i:04}", chance.randbytes(40_000))]


primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--scrub-rate", "100MB")
assert ship.reaches(primary.call("COMMIT", *(stored := documents(600))), 60)
ship.stop()
link.cut()

if CONTROL:
    primary.call("COMMIT", *documents(300))
else:
    with open(f"{ship.dir}/data", "r+b") as file:
        data = file.read()
        for value in stored[2:900:150]:
            os.pwrite(file.fileno(), bytes(512), data.index(value[9000:9032]))
ship.start()
assert CONTROL or until(lambda: ship.status()["damaged_ranges"] > 0, 30)
time.sleep(3)
version = put(primary, "urgent", "divert")


def well():
    status = ship.status()
    return status["version"] >= version and status["damaged_ranges"] == 0


for contacts in range(1, CONTACTS + 1):
    if link.contact(6_000_000, well) or contacts == CONTACTS:
        break
    time.sleep(GAP) if GAP else (primary.stop(), primary.start(), read(primary, "urgent"))
s = ship.status()
finish(
    well(),
    f"after {contacts} contacts and {s['fleet_bytes_received'] / 1e6:.0f} MB the ship has"
    f" {s['damaged_ranges']} damaged"
    f" ranges, and {'has' if s['version'] >= version else 'lacks'} the commit from before the first",
)
