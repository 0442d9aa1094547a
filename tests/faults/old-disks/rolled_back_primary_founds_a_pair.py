"""A lone primary's volume is rolled back, and it then founds a pair. The pair must not give the lost versions
to other commits. CONTROL=1 leaves the rollback out.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()
from group_rig import Pair
from rig import Node, finish

disk = Disk("disk")
first = Node("m1", disk.root).init().primary()
given = [put(first, "k", "old")]
roll_back = disk.snapshot()
given += [put(first, "k", "lost") for _ in range(5)]
first.stop()
if not CONTROL:
    roll_back()
primary = Pair(nodes=[first, Node("m2")]).primary()
given += [put(primary, "k", "other") for _ in range(5)]
finish(given == sorted(set(given)), f"the versions were {given}")
