"""A follower's volume is rolled back to a snapshot, block by block. With no link it must not serve an older
version under the same restore id. CONTROL=1 loses power instead.
"""
from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, put, read, sh
from rig import Node, finish

p = Node("p").init().primary()
link, disk = Link(p), Disk("disk")
f = Node("f", disk.root).follower(link.addr)
assert f.reaches(put(p, "k", "old"), 20)
sh("fsfreeze", "-f", disk.root)
sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
sh("fsfreeze", "-u", disk.root)
assert f.reaches(put(p, "k", "new"), 20)
before = read(f, "k")
disk.power_loss(f)
if not CONTROL:
    sh("umount", disk.root)
    sh("mount", "-o", "loop", disk.image + ".snapshot", disk.root)
link.cut = True
after = read(f.start(), "k", 4)
finish(
    not isinstance(after, list) or after[1] != before[1] or after[0] >= before[0],
    f"read {before}, then {after}",
)
