"""A group's members have each other by name. The name server loses its zone, and denies every name.

Open links hide that, so nothing warns. When the primary dies, a standby must take over, and a follower must
find it. CONTROL=1 keeps the zone.
"""
import time

import name_servers
from faults import CONTROL, put
from group_rig import Group
from rig import Node, finish

group = Group(size=0)
for node in (Node("m1").init(), Node("m2"), Node("m3")):
    group.enlist(node, "--advertise", f"{node.name}.test:{node.fleet}")
assert group.whole()
ship = Node("ship").follower(",".join(f"hq.test:{member.fleet}" for member in group.members))
assert ship.reaches(put(group.primary(), "cargo", 1), 30)
time.sleep(3)
if not CONTROL:
    name_servers.first.hosts = []
time.sleep(3)
group.primary().kill()
began = time.time()
new = group.primary(20)
finish(
    new and ship.reaches(put(new, "cargo", 2), 30),
    f"{new.name if new else 'nobody'} leads, and after {time.time() - began:.1f} s: {ship.tail(1)}",
)
