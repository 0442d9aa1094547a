"""A ship with 50 GB a month is killed three times while idle. Its count must forget nothing, and stay near
the 8 MB that it has carried.
CONTROL=1 stops it in order.
"""

import os
import time

from command_rig import commit
from faults import CONTROL
from rig import Node, finish

primary, ship = Node("primary").init().primary(), Node("ship")
version = commit(primary, "PUT", "scan", os.urandom(8_000_000))
counts = []
for _ in range(4):
    assert ship.follower(primary.addr, "--monthly-budget", "50GB").reaches(version, 60)
    time.sleep(3)
    counts.append(ship.status()["month_bytes"])
    ship.stop() if CONTROL else ship.kill()
finish(counts[0] <= counts[-1] < 2 * counts[0], f"its count at each start: {counts}")
