"""The only follower of a primary with --sync-followers 1 is cut off, and a clone of its machine runs in
its place under another --name, and confirms a commit. The clone and the primary are lost, and the original is
started and promoted without --force. Either the commit waits, or `promote` exits 6.

CONTROL=1 puts a new follower in the clone's place.
"""
from faults import own_mounts

own_mounts()
import time

from faults import CONTROL, Disk, Link, promote, put, read, sh
from rig import Node, finish


def boot(name, image):
    node.stop()
    sh("umount", disk.root)
    sh("mount", "-o", "loop", image, disk.root)
    node.name = name
    return node.follower(link.addr if name == "standby" else primary.addr)


primary = Node("primary").init().primary("--sync-followers", 1)
link, disk = Link(primary), Disk("machine", 100)
node, copy = Node("standby", disk.root), f"{disk.image}.clone"
assert boot("standby", disk.image).reaches(put(primary, "cargo", "none"), 20)
time.sleep(2)
link.cut = True
time.sleep(4)
node.stop()
sh("umount", disk.root)
sh("cp", disk.image, copy)
sh("mount", "-o", "loop", disk.image, disk.root)

other = Node("other").follower(primary.addr) if CONTROL else boot("other", copy)
version = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=10)
other.stop()
primary.kill()
boot("standby", disk.image)
time.sleep(4)
code, said = promote(node)
print(f"promote exits {code}: {said}")
lost = code == 0 and isinstance(version, int) and read(node.primary(), "cargo")[2] != [b"aboard"]
finish(
    not lost, f"the commit got {version}, promote exits {code}, and an acknowledged commit is lost: {lost}"
)
