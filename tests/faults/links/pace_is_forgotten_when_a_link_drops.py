"""A follower with `--pace 60s` has a link that drops every 4 s. It must get no update before its turn, and
stay in step. CONTROL=1 leaves the drops out.
"""
import os
import time

from faults import CONTROL, put
from rig import Node, finish, until
from thin_link import ThinLink

primary = Node("p").init().primary("--cache-mb", 16)
version = put(primary, "position", "0")
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--source", link.addr, "--pace", "60s")
assert ship.reaches(version, 20) and until(lambda: ship.status()["state"] == "in_step", 20)
began, seen = time.time(), {ship.call("VERSION")[0]}
for _ in range(4):
    version = put(primary, "position", os.urandom(100_000))
    if not CONTROL:
        link.drop()
    time.sleep(4)
    seen.add(ship.call("VERSION")[0])
in_step = until(lambda: ship.status()["state"] == "in_step", 20)
finish(
    len(seen) == 1 and in_step,
    f"{len(seen) - 1} updates in {time.time() - began:.0f} s, and it is {ship.status()['state']}",
)
