"""etcd has been down for 8 s when the disk of a group's primary is full for a moment. Nobody can take over.

Commits should resume once there is room. The disk is a tmpfs in a mount namespace of the script's own, so it
needs root. CONTROL=1 leaves etcd up.
"""
import os
import subprocess
import time

from faults import CONTROL, own_mounts, put, sh

own_mounts()
import atexit

from group_rig import Group
from rig import TMP, Err, Node, finish, until

disk = f"{TMP}/disk"
os.mkdir(disk)
sh("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
atexit.register(subprocess.run, ["umount", "-l", disk])
first = Node("m1")
first.dir = f"{disk}/m1"
group = Group(founder=first.init())
assert group.primary() is first
if not CONTROL:
    group.etcd.kill()
time.sleep(8)
put(first, "cargo", 0)
subprocess.run(f"cat /dev/zero > {disk}/ballast", shell=True, stderr=subprocess.DEVNULL)
for count in range(100):
    if isinstance(reply := first.call("COMMIT", "PUT", f"k{count}", os.urandom(1 << 20), timeout=5), Err):
        break
print("on the full disk:", reply)
time.sleep(1)
os.remove(f"{disk}/ballast")
began = time.time()
taken = until(
    lambda: any(isinstance(m.call("COMMIT", "PUT", "cargo", 1, timeout=2), int) for m in group.members),
    30,
    0.2,
)
group.describe()
finish(
    taken,
    (
        f"{time.time() - began:.0f} s after room came back, commits are"
        f" {'taken' if taken else 'refused by all three'}; a read on the former primary gets"
        f" {str(first.call('READ', 'cargo'))[:40]}"
    ),
)
