"""A ship is at sea. A holder of a token acts as a relay, and reports 40,000 followers that do not exist. The
primary's list, by which a promotion knows whom to ask, must still have the ship. CONTROL=1 reports 4,000.
"""
import time

from faults import CONTROL, put
from rig import Node, finish
from wire import call_as_relay, report, reports, send

primary, ship = Node("primary").init().primary(), Node("aurora")
assert ship.follower(primary.addr).reaches(put(primary, "k", 1), 20)
time.sleep(3)
ship.stop()
link = call_as_relay(primary, "relay")
for first in range(2, 4000 if CONTROL else 40_000, 4000):
    rows = [report(each, b"ghost-%d" % each, b"join") for each in range(first, first + 4000)]
    send(link, reports(rows))
time.sleep(5)
primary.stop()
listed = b"aurora" in open(f"{primary.dir}/fleet", "rb").read()
finish(listed, f"the ship is listed: {listed}")
