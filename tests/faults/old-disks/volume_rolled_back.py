"""A follower's volume is rolled back to a snapshot, block by block. With no link that looks like a power
loss, so it serves. It must say that nobody has vouched for it, and report a restore once it is in touch.
CONTROL=1 loses power instead.
"""
import json

from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, put, read, sh
from rig import Node, finish, until

p = Node("p").init().primary()
link, disk = Link(p), Disk("disk")
f = Node("f", disk.root).follower(link.addr)
assert f.reaches(put(p, "k", "old"), 20)
sh("fsfreeze", "-f", disk.root)
sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
sh("fsfreeze", "-u", disk.root)
assert f.reaches(put(p, "k", "new"), 20)
before = read(f, "k")
assert until(lambda: json.loads(p.call("STATUS", "FLEET"))["fleet"][0]["version"] == before[0], 20)
assert not f.status()["unvouched"]
disk.power_loss(f)
if not CONTROL:
    sh("umount", disk.root)
    sh("mount", "-o", "loop", disk.image + ".snapshot", disk.root)
link.cut = True
alone = read(f.start(), "k", 10)
assert alone[2] == [b"new" if CONTROL else b"old"] and f.status()["unvouched"], alone
assert CONTROL or f.call("WAITVERSION", before[0], 100).startswith("TIMEOUT")
link.cut = False
assert until(lambda: not f.status()["unvouched"], 30) and f.reaches(before[0], 20)
after = read(f, "k")
finish((after[1] == before[1]) == CONTROL, f"read {before}, then {alone}, and in touch {after}")
