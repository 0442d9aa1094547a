"""Followers whose directories were made members, as the manual allows, stay listed as absent for ever.

One of the two was fed by a relay. The relay, and a ship that really is absent, must stay listed, after a
switchover too. CONTROL=1 starts the members on empty directories, and runs no followers in their place.
"""
import json
import time

from faults import CONTROL, put
from group_rig import Group, command
from rig import Node, finish, until


def listed():
    code, said = command("status", f"127.0.0.1:{group.primary().port}", "--json")
    assert code == 0, said
    return sorted(row["name"] for row in json.loads(said)["fleet"])


first = Node("hq1").init().primary()
depot, ship = (Node(name).follower(first.addr) for name in ("depot", "ship"))
second, third = Node("hq2"), Node("hq3")
followers = [] if CONTROL else [second.follower(first.addr), third.follower(depot.addr)]
version = put(first, "k", "v")
assert all(node.reaches(version, 20) for node in (depot, ship, *followers))
time.sleep(3)
ship.stop()
first.stop()
group = Group(1, founder=first)
for node in second, third:
    node.stop()
    group.enlist(node)
assert group.whole()

until(lambda: listed() == ["depot", "ship"], 10)
time.sleep(3)
before = listed()
assert command("switchover", f"127.0.0.1:{first.port}")[0] == 0
time.sleep(3)
after = listed()
finish(before == after == ["depot", "ship"], f"the primary lists {before}, and its successor {after}")
