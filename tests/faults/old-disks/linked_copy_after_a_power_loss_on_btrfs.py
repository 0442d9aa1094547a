"""A lone primary's state directory is on Btrfs, and is copied by hard links just before its last commit and a
power loss. That copy and the old data are put back. It must not serve without that commit.
CONTROL=1 leaves the state directory as it is.
"""
from faults import own_mounts

own_mounts()
import os
import shutil
import time

from faults import CONTROL, copy_out, put, read, sh
from rig import TMP, Node, finish

image, volume = f"{TMP}/image", f"{TMP}/volume"
os.mkdir(volume)
sh("truncate", "-s", "120M", image)
sh("mkfs.btrfs", "-qf", image)
sh("mount", "-o", "loop", image, volume)
served = []
# The next write of the whole witness may come before the power loss, and hides the fault.
for number in range(4):
    p = Node(f"p{number}")
    p.state = f"{volume}/{number}"
    put(p.init().primary(), "k", "old")
    time.sleep(1.2)
    put_back = copy_out(p.dir)
    sh("cp", "-al", p.state, f"{p.state}.copy")
    sh("sync", "-f", volume)
    put(p, "k", "acknowledged")
    p.kill()
    sh("cp", "--sparse=always", image, f"{image}.synced")
    sh("umount", volume)
    os.rename(f"{image}.synced", image)
    sh("mount", "-o", "loop", image, volume)
    put_back()
    if not CONTROL:
        shutil.rmtree(p.state)
        os.rename(f"{p.state}.copy", p.state)
    if not str(reply := read(p.start(), "k", 1)).startswith("FENCED"):
        served.append(reply)
    p.kill()
sh("umount", "-l", volume)
finish(not served, f"without its last commit, it answered {served}")
