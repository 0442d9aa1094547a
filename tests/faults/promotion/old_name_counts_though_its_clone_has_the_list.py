"""With --sync-followers 1 the standby is cut off. A depot stops, a clone of it with another --name calls the
primary and stops, and the depot returns and alone confirms a commit. The depot and the primary are lost, and
the clone is promoted. `promote` without --force must exit 6, or the commit must not have been acknowledged.

CONTROL=1 leaves out the clone's call to the primary.
"""
import time

from faults import own_mounts

own_mounts()
from faults import CONTROL, Disk, Link, promote, put, read, sh
from rig import Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
link = Link(primary)
standby = Node("standby").follower(link.addr, "--source", link.addr)
disk = Disk("machine", 100)
twin = Node("depot", disk.root)
images = {"depot": disk.image, "clone": f"{disk.image}.clone"}


def boot(name):
    twin.stop()
    sh("umount", disk.root)
    sh("mount", "-o", "loop", images[name], disk.root)
    twin.name = name
    return twin.follower(primary.addr)


assert boot("depot").reaches(put(primary, "cargo", "ordered"), 20)
time.sleep(3)
link.cut = True
twin.stop()
sh("umount", disk.root), sh("cp", *images.values()), sh("mount", "-o", "loop", disk.image, disk.root)
if not CONTROL:
    boot("clone")
    time.sleep(3)
boot("depot")
version = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=8)
twin.stop(), primary.kill()
boot("clone")
time.sleep(3)

code, said = promote(twin)
print(f"promote exits {code}: {said}")
lost = code == 0 and isinstance(version, int) and read(twin.primary(), "cargo")[2] != [b"aboard"]
finish(not lost, f"the commit got {version}, promote exits {code}, and the commit is lost: {lost}")
