"""A standby whose data takes 60% of its disk is down while that data is overwritten and then deleted. It
comes back, and should catch up with the almost empty database. Needs `unshare -m`.
CONTROL=1 leaves the overwrites out.
"""
import os

from faults import CONTROL, Disk, own_mounts, put

own_mounts()
from group_rig import Group
from rig import Node, finish

group, disk = Group(size=2), Disk("disk", 150)
standby = group.enlist(Node("m3", disk.root))
assert group.whole()
primary = group.primary()


def load():
    for batch in range(430):
        words = [word for n in range(200) for word in ("PUT", f"k{batch:06}-{n}", os.urandom(1000))]
        assert isinstance(version := primary.call("COMMIT", *words), int), version
    return version


assert standby.reaches(load(), 20)
standby.stop()
if not CONTROL:
    load()
assert isinstance(primary.call("COMMIT", "DELRANGE", "k", "l"), int)
version = put(primary, "cargo", "aboard")
caught_up = standby.start().reaches(version, 25)
group.describe()
print(standby.tail(4))
if not caught_up:
    standby.stop()
    print("a restart helps:", bool(standby.start().reaches(version, 8)))
finish(caught_up, f"the standby caught up with an almost empty database: {bool(caught_up)}")
