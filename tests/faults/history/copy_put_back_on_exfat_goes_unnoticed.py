"""A ship and a primary keep both their directories on an exFAT disk. Each is stopped and copied with `cp -a`.
After 50 more commits the copies are put back, and each node starts with no link. No volume is rolled back.

Files that are copied back are noticed. So the ship must not serve an older version under its restore id, and
the primary must take no commit. A node that refuses such a file system is right too.

It needs the packages exfat-fuse and exfatprogs.
CONTROL=1 uses ext4.
"""
from faults import CONTROL, Disk, copy_out, own_mounts, put, read, sh

own_mounts()

import atexit
import os
import subprocess
import time

from rig import TMP, Node, finish

if CONTROL:
    root = Disk("disk", 600).root
else:
    os.mkdir(root := f"{TMP}/disk")
    sh("truncate", "-s", "600M", image := f"{TMP}/disk.img"), sh("mkfs.exfat", image)
    device = subprocess.check_output(["losetup", "--find", "--show", image], text=True).strip()
    try:
        sh("mount.exfat-fuse", "-o", "umask=077", device, root)
    finally:
        sh("losetup", "--detach", device)  # once it is unmounted
    atexit.register(subprocess.run, ["umount", "-l", root])

primary, ship = Node("primary", root), Node("ship", root)
if Node("trial", root).tool("init")[0] != 0 or primary.init().primary().proc.poll() is not None:
    finish(not CONTROL, "the file system is refused")
assert ship.follower(primary.addr).reaches(put(primary, "slot/0", "free"), 30)
ship.stop(), primary.stop()
put_back = copy_out(primary.dir, primary.state, ship.dir, ship.state)

time.sleep(3)
read(primary.start(), "k", 20), ship.start()
for number in range(1, 51):
    version = put(primary, f"slot/{number}", "first")
assert ship.reaches(version, 30)
time.sleep(3)
before = read(ship, "slot/50")
ship.stop(), primary.stop()

put_back()
time.sleep(3)
after = read(ship.start(), "slot/50")
ship.stop()
read(primary.start(), "k")
again = primary.call("COMMIT", "IFABSENT", "slot/50", "PUT", "slot/50", "second")
went_back = isinstance(after, list) and after[0] < before[0] and after[1] == before[1]
finish(
    not went_back and not isinstance(again, int),
    f"the ship read {before} and now {str(after)[:40]}, as version, restore id and value; the primary is"
    f" {primary.status().get('state')}, and a second booking of a slot gets {str(again)[:40]}",
)
