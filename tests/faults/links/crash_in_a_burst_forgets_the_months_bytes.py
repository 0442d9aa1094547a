"""A follower with a monthly budget of 50 GB has been idle. It is killed as a commit of 3 MB arrives, on a
link of 80 Mbit/s, and starts again. "With a budget, a crash forgets nothing of the count." This is done
six times.

CONTROL=1 stops it in order.
"""
import os
import time

from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish, until

p = Node("p").init().primary()
link = ThinLink(p, 10_000_000)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--monthly-budget", "50GB")
version, forgotten = put(p, "scan", "none"), []
for _ in range(6):
    assert ship.reaches(version, 30)
    time.sleep(5)
    counted = ship.status()["month_bytes"]
    version = put(p, "scan", os.urandom(3_000_000))
    assert until(lambda: ship.status()["month_bytes"] > counted + 500_000, 20, 0.001)
    shown, link.down = ship.status()["month_bytes"], True
    ship.stop() if CONTROL else ship.kill()
    forgotten.append(max(0, shown - ship.start().status()["month_bytes"]))
    link.down = False
finish(not any(forgotten), f"of the count that its status had shown, the restarts forgot {forgotten} bytes")
