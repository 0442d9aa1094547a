"""A ship's link carries 2 Mbit/s down and 64 kbit/s up. While it is out of touch, 1,500 scattered places in
its data file go bad, and its scrub finds them. Then the link comes back.

The ship must get a link, mend itself and catch up.
CONTROL=1 has the same damage, and 2 Mbit/s both ways.
"""
import os
import random
import time

from thin_link import ThinLink
from faults import CONTROL, put
from rig import Client, Node, finish, until

SPOILED, SHIPMENTS = 1500, 200_000
chance = random.Random(1)


def record(i):
    return "PUT", f"shipment/NLRTM/{i * 7919:010}/status", chance.randbytes(100)


primary = Node("primary").init().primary()
link = ThinLink(primary)
ship, client = Node("ship").follower(link.addr), Client(primary.port)
assert ship.reaches(client("COMMIT", *(stored := [x for i in range(SHIPMENTS) for x in record(i)])), 60)
ship.stop()
primary.stop()
with open(f"{ship.dir}/data", "r+b") as file:
    data = file.read()
    for value in chance.sample(stored[2::3], SPOILED):
        if (at := data.find(value)) >= 0:
            os.pwrite(file.fileno(), bytes(100), at)
ship.start()
assert until(lambda: ship.status()["damaged_ranges"] > 0, 60)
time.sleep(10)
damaged = ship.status()["damaged_ranges"]

link.rate, link.rate_back = 250_000, 250_000 if CONTROL else 8_000
primary.start()
until(lambda: isinstance(primary.call("VERSION"), list), 10)
version, began = put(primary, "orders", "divert"), time.time()
well = until(lambda: (s := ship.status())["version"] >= version and s["damaged_ranges"] == 0, 80, 0.5)
s = ship.status()
finish(
    well,
    f"with {damaged} damaged ranges, after {time.time() - began:.0f} s the ship is {s['state']} with"
    f" {s['damaged_ranges']}, and {'has' if s['version'] >= version else 'lacks'} the new commit; it has sent"
    f" {s['fleet_bytes_sent']} bytes: {ship.tail(1)[-60:]}",
)
