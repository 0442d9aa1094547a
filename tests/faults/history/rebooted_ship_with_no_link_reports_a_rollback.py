"""A ship's machine is rolled back and boots with no link, so neither its disk nor its memory shows that. It
must serve, under a new restore id from its first read on. It must keep that id across a crash of its process,
and once it is in touch. CONTROL=1 leaves out rollback and reboot, and the first id must stay.
"""
from faults import CONTROL, Disk, Link, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish, until


def reboot():
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")


primary = Node("primary").init().primary()
link, disk = Link(primary), Disk("disk")
ship = Node("ship", disk.root).follower(link.addr)
assert ship.reaches(put(primary, "k", "old"), 20)
roll_back = disk.snapshot()
assert ship.reaches(put(primary, "k", "new"), 20)
before = read(ship, "k")
ship.kill()
link.cut = True
if not CONTROL:
    roll_back(), reboot()
reads = [read(ship.start(), "k", 20)]
ship.kill()
reads.append(read(ship.start(), "k", 20))
link.cut = False
assert ship.reaches(put(primary, "k", "newest"), 30) and until(lambda: not ship.status()["unvouched"], 30)
reads.append(read(ship, "k"))
ids = {each[1] for each in reads}
finish(len(ids) == 1 and (ids == {before[1]}) == CONTROL, f"it read {before}, and then {reads}")
