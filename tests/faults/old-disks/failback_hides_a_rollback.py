"""The primary hands over to its standby, and takes over again later. A ship is away during the second
handover, and its volume is rolled back to a snapshot. Once it is in touch, it must report that it served an
older version. CONTROL=1 removes the notes that the primary has from its first term.
"""
import json
import os
import time

from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, promote, put, read, sh
from rig import Node, finish, until


def hand_over(old, new):
    old.stop()
    code, said = promote(new)
    assert code == 0, said
    new.primary()
    os.remove(f"{old.dir}/primary.key")
    assert old.follower(new.addr).reaches(put(new, "heir", new.name), 20)


def row():
    fleet = json.loads(second.call("STATUS", "FLEET"))["fleet"]
    return next(each for each in fleet if each["name"] == "ship")


first, second = Node("first").init().primary(), Node("second")
second.follower(first.addr)
link, disk = Link(first), Disk("disk")
ship = Node("ship", disk.root).follower(f"{first.addr},{second.addr}")
assert ship.reaches(put(first, "k", "oldest"), 20)
time.sleep(3)
hand_over(first, second)
assert ship.reaches(put(second, "k", "old"), 20)
sh("fsfreeze", "-f", disk.root)
sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
sh("fsfreeze", "-u", disk.root)
assert ship.reaches(put(second, "k", "new"), 20)
before = read(ship, "k")
assert until(lambda: row()["version"] == before[0], 20)
ship.stop()
assert until(lambda: row()["state"] == "absent", 30)
if CONTROL:
    os.remove(f"{first.dir}/followers")
hand_over(second, first)

sh("umount", disk.root)
sh("mount", "-o", "loop", disk.image + ".snapshot", disk.root)
link.cut = True
ship.follower(link.addr, "--source", link.addr)
old = read(ship, "k", 10)
assert old[0] < before[0], old
link.cut = False
assert ship.reaches(put(first, "k", "newest"), 30)
until(lambda: read(ship, "k")[1] != before[1], 10)
after = read(ship, "k")
finish(before[1] not in (old[1], after[1]), f"read {before}, then {old}, and in touch {after}")
