"""A primary restarts 200 times and commits in each run, as it would in four years of weekly restarts. A ship
on 9.6 kbit/s, which was in step, then restarts, and must get the next commit.
CONTROL=1 restarts the primary ten times. RESTARTS and RATE, in bytes a second, change those.
"""
import os

from command_rig import commit
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish

primary = Node("primary").init().primary("--cache-mb", 16)
for number in range(10 if CONTROL else int(os.environ.get("RESTARTS", 200))):
    commit(primary, "PUT", "run", number)
    primary.kill(), primary.start()
ship = Node("ship")
ship.relays, link = False, ThinLink(primary)
assert ship.follower(link.addr).reaches(commit(primary, "PUT", "cargo", 1), 30)
ship.stop()
link.rate = link.rate_back = int(os.environ.get("RATE", 1200))
version = commit(primary, "PUT", "cargo", 2)
reached = ship.start().reaches(version, 60)
header = os.path.getsize(f"{primary.dir}/header.0")
finish(
    reached,
    f"a header has {header} bytes; the ship got the commit: {reached}; {ship.status()['state_reason']}",
)
