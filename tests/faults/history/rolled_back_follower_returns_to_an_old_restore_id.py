"""A ship reboots at sea, and so takes a new restore id. Its volume is then rolled back to before that, and it
starts with a link. Its id may change only to a value that it never had. CONTROL=1 leaves out the rollback.
"""
from faults import CONTROL, Disk, Link, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

primary = Node("primary").init().primary()
link, disk = Link(primary), Disk("disk")
ship = Node("ship", disk.root).follower(link.addr)
assert ship.reaches(put(primary, "k", "v"), 20)
ids = [read(ship, "k")[1]]
roll_back = disk.snapshot()
for at_sea in True, False:
    ship.kill()
    link.cut = at_sea
    if not at_sea and not CONTROL:
        roll_back()
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    ids.append(read(ship.start(), "k", 20)[1])
finish(ids[2] == ids[1] or ids[2] != ids[0], f"its restore ids were {ids}")
