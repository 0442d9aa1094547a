"""With --sync-followers 1 both followers are cut off. Clones of both disks, under other names, call the
primary. The clones and the primary are lost, and the standby is promoted. `promote` without --force must exit
6, or the commit must not have been acknowledged.

CONTROL=1 starts only the depot's clone.
"""
import time

from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, promote, put, read, sh
from rig import Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
link = Link(primary)
disks = {name: Disk(f"{name}-disk", 100) for name in ("standby", "depot")}
nodes = {
    name: Node(name, disk.root).follower(link.addr, "--source", link.addr) for name, disk in disks.items()
}


def boot(name, suffix, source):
    node, disk = nodes[name], disks[name]
    node.stop()
    sh("umount", disk.root)
    if suffix:
        sh("cp", disk.image, disk.image + suffix)
    sh("mount", "-o", "loop", disk.image + suffix, disk.root)
    node.name = name + suffix
    node.follower(source.addr, "--source", source.addr)


version = put(primary, "cargo", "ordered")
assert all(node.reaches(version, 20) for node in nodes.values())
time.sleep(3)
link.cut = True
time.sleep(12)
cloned = ["depot"] if CONTROL else list(nodes)
for name in cloned:
    boot(name, "-clone", primary)
version = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=12)
primary.kill()
for name in cloned:
    boot(name, "", link)
time.sleep(3)

code, said = promote(nodes["standby"])
print(f"promote exits {code}: {said}")
lost = code == 0 and isinstance(version, int) and read(nodes["standby"].primary(), "cargo")[2] != [b"aboard"]
finish(not lost, f"the commit got {version}, promote exits {code}, and the commit is lost: {lost}")
