"""A ship is in step until a planned promotion, and is rolled back to a snapshot of its volume before it has
called the new primary. Once in touch, it must report that it served an older version. CONTROL=1 leaves the
promotion out.
"""
import json

from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, put, read, sh
from rig import TMP, Node, finish, until

p, heir = Node("p").init().primary(), Node("heir")
heir.follower(p.addr)
link, disk = Link(p if CONTROL else heir), Disk("disk")
ship = Node("ship", disk.root).follower(p.addr)
assert ship.reaches(put(p, "k", "old"), 20)
sh("fsfreeze", "-f", disk.root)
sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
sh("fsfreeze", "-u", disk.root)
assert ship.reaches(put(p, "k", "new"), 20)
before = read(ship, "k")


def row():
    fleet = json.loads(p.call("STATUS", "FLEET"))["fleet"]
    return next(each for each in fleet if each["name"] == "ship")


assert until(lambda: row()["version"] == before[0], 20)
if CONTROL:
    ship.stop()
else:
    p.stop()
    heir.stop()
    code, said = heir.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
    assert code == 0, said
    ship.stop()
    heir.primary()

sh("umount", disk.root)
sh("mount", "-o", "loop", disk.image + ".snapshot", disk.root)
link.cut = True
ship.follower(link.addr, "--source", link.addr)
old = read(ship, "k", 10)
assert old[0] < before[0], old
link.cut = False
assert ship.reaches(put(p if CONTROL else heir, "k", "newest"), 30)
until(lambda: read(ship, "k")[1] != before[1], 10)
after = read(ship, "k")
finish(before[1] not in (old[1], after[1]), f"read {before}, then {old}, and in touch {after}")
