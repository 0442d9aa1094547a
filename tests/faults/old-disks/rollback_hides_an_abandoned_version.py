"""Two followers show a version, and their volumes are rolled back. One is promoted, which abandons that
version, and the other catches up before it serves. Both must take a new restore id. CONTROL=1 rolls neither
back, so that nothing is abandoned.
"""
from faults import CONTROL, Disk, own_mounts, promote, put, read

own_mounts()
from rig import Node, finish

disk = Disk("disk")
primary = Node("primary").init().primary()
heir, ship = nodes = [Node(name, disk.root).follower(primary.addr) for name in ("heir", "ship")]
old = put(primary, "k", "old")
assert all(node.reaches(old, 20) for node in nodes)
heir.stop(), ship.stop()
roll_back = disk.snapshot()
heir.start(), ship.start()
later = put(primary, "k", "later")
assert all(node.reaches(later, 20) for node in nodes)
before = [read(node, "k") for node in nodes]
primary.kill(), heir.stop(), ship.stop()
if not CONTROL:
    roll_back()
code, said = promote(heir)
assert code == 0, said
read(heir.primary(), "k")
newest = put(heir, "other", "v")
assert ship.follower(heir.addr).reaches(newest, 20) and ship.status()["snapshots_applied"] == 0
after = [read(node, "k") for node in nodes]
finish(
    all(now[2] == then[2] or now[1] != then[1] for then, now in zip(before, after, strict=True)),
    f"they read {before}, and then {after}",
)
