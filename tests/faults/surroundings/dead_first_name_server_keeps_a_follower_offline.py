"""A follower has its primary by name, and the first of two name servers is down. The primary is away for 25
s.

Names still resolve, in 5 s, so the follower should come back. CONTROL=1 keeps the name server up.
"""
import time

import name_servers
from faults import CONTROL, put
from rig import Node, finish


primary = Node("primary").init().primary()
name_servers.first.silent = not CONTROL
ship = Node("ship").follower(f"hq.test:{primary.fleet}")
assert ship.reaches(put(primary, "cargo", 1), 30), ship.tail()
primary.stop()
time.sleep(25)
primary.start()
began = time.time()
back = ship.reaches(put(primary, "cargo", 2), 120)
status = ship.status()
finish(back, f"{time.time() - began:.1f} s after the primary's return it has {status['version']}")
