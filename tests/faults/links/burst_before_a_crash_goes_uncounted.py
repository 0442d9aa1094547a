"""A follower with a monthly budget has been idle. It is killed once 1.5 MB of a commit have crossed its link
of 80 Mbit/s. Its count must have all that the link carried, since a crash forgets none of it.

CONTROL=1 stops it in order.
"""
import os
import time

from faults import CONTROL, put
from rig import Node, finish, until
from thin_link import ThinLink

IN_FLIGHT = 300_000

p = Node("p").init().primary()
link = ThinLink(p, 10_000_000)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--monthly-budget", "50GB")
assert ship.reaches(put(p, "scan", "none"), 30)
time.sleep(5)
put(p, "scan", os.urandom(3_000_000))
assert until(lambda: link.carried > 1_500_000, 20, 0.001)
carried, link.down = link.carried, True
ship.stop() if CONTROL else ship.kill()
counted = ship.start().status()["month_bytes"]
finish(counted > carried - IN_FLIGHT, f"the link had carried {carried} bytes, and the count is {counted}")
