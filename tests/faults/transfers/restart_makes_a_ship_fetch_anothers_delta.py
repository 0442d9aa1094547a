"""A depot is away while the primary takes 2,000 commits, or 40 MB. A ship gets them all, and then misses ten
more of the same size. The primary restarts, and so skips versions. The depot returns, and then the ship.

A skip costs followers nothing, and sharing a body adds at most a fifth, or a half in a crowd: the ship must
fetch about 200 kB.
CONTROL=1 does not restart the primary.
"""
import os
import time

from faults import CONTROL, put, read
from rig import Client, Node, finish

primary = Node("primary").init().primary()
depot, ship = (Node(name).follower(primary.addr) for name in ("depot", "ship"))
client = Client(primary.port)


def commits(first, count):
    return [client("COMMIT", "PUT", f"scan/{i:05}", os.urandom(20_000)) for i in range(first, first + count)][
        -1
    ]


assert depot.reaches(commits(0, 1), 30)
depot.stop()
assert ship.reaches(commits(1, 2000), 60)
ship.stop()
commits(2001, 10)
if not CONTROL:
    primary.stop()
time.sleep(25)  # No steps are left in either case.
if not CONTROL:
    read(primary.start(), "orders")
version = put(primary, "orders", "sail")

assert depot.start().reaches(version, 60)
assert ship.start().reaches(version, 60)
fetched = [node.status()["fleet_bytes_received"] for node in (ship, depot)]
finish(
    fetched[0] < 1_000_000,
    f"the ship lacked 0.2 MB and fetched {fetched[0] / 1e6:.1f} MB; the depot lacked 40.2 MB and fetched"
    f" {fetched[1] / 1e6:.1f} MB",
)
