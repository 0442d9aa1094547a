"""A primary's volume is rolled back to a snapshot, twice, while its follower is away. That cannot be seen, so
it takes commits. But it must give no version out twice, and be fenced when the follower is back. CONTROL=1
loses power instead, after which the follower must go on by delta.
"""
from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish, until

disk = Disk("disk")
primary = Node("primary", disk.root).init().primary()
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", "old"), 20)
assert until(lambda: b"ship" in open(f"{primary.dir}/fleet", "rb").read(), 20)
sh("fsfreeze", "-f", disk.root)
sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
sh("fsfreeze", "-u", disk.root)
given = [put(primary, "k", "lost") for _ in range(20)]
assert ship.reaches(given[-1], 20)
before = read(ship, "k")
ship.stop()
for _ in range(2):
    disk.power_loss(primary)
    if not CONTROL:
        sh("umount", disk.root)
        sh("cp", "--sparse=always", "--remove-destination", disk.image + ".snapshot", disk.image)
        sh("mount", "-o", "loop", disk.image, disk.root)
    read(primary.start(), "k")
    given += [put(primary, "k", "other") for _ in range(20)]
assert given == sorted(set(given)), given
lost = primary.call("WAITVERSION", before[0], 0)
ship.start()
if CONTROL:
    assert ship.reaches(given[-1], 20)
    finish(read(ship, "k")[1] == before[1] and ship.status()["snapshots_applied"] == 0, "after two skips")
fenced = until(lambda: primary.status()["state"] == "fenced", 20)
finish(
    fenced and str(lost).startswith("ABANDONED") and read(ship, "k") == before,
    f"of version {before[0]} the primary said {lost}; the ship reads {read(ship, 'k')}",
)
