"""A ship's slice has 256 prefixes of 59 bytes, and its link carries 64 kbit/s each way. It gets in step, and
the link then drops once. The ship must connect again, and get the next commit.

CONTROL=1 gives the slice the same keys by one prefix.
"""
import uuid

from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish, until

p = Node("p").init().primary()
prefixes = [f"voyage/0412/container/{uuid.uuid4()}/" for _ in range(256)]
version = p.call("COMMIT", "PUT", prefixes[0] + "state", "loaded")
set_slice(p, "aurora", *(["voyage/0412/"] if CONTROL else prefixes))
link = ThinLink(p, 8000, 8000)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"))
assert ship.reaches(version, 30) and until(lambda: ship.status()["state"] == "in_step", 20)

link.drop()
reached = ship.reaches(p.call("COMMIT", "PUT", prefixes[0] + "state", "unloaded"), 80)
status = ship.status()
finish(
    reached,
    f"the ship {'has' if reached else 'lacks'} the next commit, and says {status['state']}:"
    f" {status['state_reason']}",
)
