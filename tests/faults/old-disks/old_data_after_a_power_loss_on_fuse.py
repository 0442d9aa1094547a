"""A lone primary's state directory is on FUSE (bindfs), which passes on no sync of a folder. Its data is
copied just before its last commit and a power loss, and is then put back. It must not serve without that
commit. CONTROL=1 leaves FUSE out.
"""
from faults import own_mounts

own_mounts()
import os
import time

from faults import CONTROL, Disk, copy_out, put, read, sh
from rig import TMP, Node, finish

disk = Disk("disk", 20)
os.mkdir(volume := f"{TMP}/volume")
MOUNT = *(["mount", "--bind"] if CONTROL else ["bindfs"]), disk.root, volume
sh(*MOUNT)
served = []
# The next write of the whole witness may come before the power loss, and hides the fault.
for number in range(4):
    p = Node(f"p{number}")
    p.state = f"{volume}/{number}"
    put(p.init().primary(), "k", "old")
    time.sleep(1.2)
    put_back = copy_out(p.dir)
    put(p, "k", "acknowledged")
    p.kill()
    sh("umount", volume)
    disk.power_loss(p)
    sh(*MOUNT)
    put_back()
    if not str(reply := read(p.start(), "k", 1)).startswith("FENCED"):
        served.append(reply)
    p.kill()
sh("umount", "-l", volume)
finish(not served, f"without its last commit, it answered {served}")
