"""A volume is rolled back to just after `init`, twice. No version may be given out again. CONTROL=1 only
restarts the primary.
"""
from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
from rig import Node, finish

disk = Disk("disk")
primary = Node("primary", disk.root).init()
roll_back = disk.snapshot()
given = []
for run in range(3):
    read(primary.primary(), "k")
    given += [put(primary, "k", run) for _ in range(5)]
    primary.stop()
    if not CONTROL:
        roll_back()
finish(given[0] == 2 and given == sorted(set(given)), f"the versions were {given}")
