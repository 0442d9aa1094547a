"""A promoted primary's volume is rolled back twice, to a snapshot of just after its promotion. Its skips must
pass the time of its last commit, where a successor may have jumped, or it gives a version out twice.
CONTROL=1 only restarts it.
"""
from faults import CONTROL, Disk, own_mounts, promote, put, read

own_mounts()
import time

from rig import Node, finish

disk = Disk("disk")
first = Node("first").init().primary()
heir = Node("heir", disk.root).follower(first.addr)
assert heir.reaches(put(first, "k", "first"), 60)
first.stop()
assert promote(heir)[0] == 0
read(heir.primary(), "k", 60)
given = [put(heir, "k", "kept")]
heir.stop()
roll_back = disk.snapshot()
time.sleep(3)
for _ in range(3):
    read(heir.start(), "k", 60)
    given += [put(heir, "k", "other") for _ in range(2)]
    heir.stop()
    if not CONTROL:
        roll_back()
finish(given == sorted(set(given)), f"it gave out {given}")
