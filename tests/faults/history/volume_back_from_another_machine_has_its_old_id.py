"""A ship's volume runs on a spare machine, and takes a new restore id there. It is then put back on the first
machine as it left that, and starts with no link. Its id must not be one that it has left. CONTROL=1 leaves
out the spare machine, and it must keep its id.
"""
# Known issue: id-comes-again
from faults import CONTROL, Disk, Link, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
primary = Node("primary").init().primary()
link, disk = Link(primary), Disk("disk")
ship = Node("ship", disk.root).follower(link.addr)
assert ship.reaches(put(primary, "k", "v"), 60)
ids = [read(ship, "k")[1]]
link.cut = True
ship.stop()
if not CONTROL:
    roll_back = disk.snapshot()
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    ids.append(read(ship.start(), "k", 60)[1])
    assert ids[1] != ids[0]
    ship.stop()
    sh("umount", "/dev/shm")
    roll_back()
ids.append(read(ship.start(), "k", 60)[1])
finish((ids[-1] == ids[0]) == CONTROL, f"its restore ids were {ids}")
