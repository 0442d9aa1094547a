"""A depot is away while a batch of 40 MB is loaded in ten commits. A ship gets the batch, and is then away
for 200 small commits. The depot returns, and then the ship.

A follower fetches only what differs, and sharing a body adds at most a fifth, or a half in a crowd: the ship
must fetch about 20 kB.
CONTROL=1 has the ship return first.
"""
import os
import time

from faults import CONTROL, put
from rig import Client, Node, finish

primary = Node("primary").init().primary()
depot, ship = (Node(name).follower(primary.addr) for name in ("depot", "ship"))
client = Client(primary.port)
assert depot.reaches(put(primary, "position/0", 0), 30)
depot.stop()
for part in range(10):
    last = client(
        "COMMIT", *[x for i in range(4000) for x in ("PUT", f"tariff/{part}/{i:04}", os.urandom(1000))]
    )
assert ship.reaches(last, 60)
ship.stop()
for i in range(200):
    version = client("COMMIT", "PUT", f"position/{i}", os.urandom(100))
    time.sleep(0.125)  # so that the first steps are no longer kept

for node in (ship, depot) if CONTROL else (depot, ship):
    assert node.start().reaches(version, 60)
fetched = [node.status()["fleet_bytes_received"] for node in (ship, depot)]
finish(
    fetched[0] < 1_000_000,
    f"the ship lacked 0.02 MB and fetched {fetched[0] / 1e6:.2f} MB; the depot lacked 40 MB and fetched"
    f" {fetched[1] / 1e6:.1f} MB",
)
