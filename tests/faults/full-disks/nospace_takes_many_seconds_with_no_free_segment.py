"""On a full ext4 disk a commit waits many seconds for its NOSPACE, where the manual says half a second.

It loads 13 MB onto an ext4 image of its own, which is roomy enough to need no checkpoint meanwhile. Something
else takes all but two blocks of the disk, and the primary is killed and started again. Commits are timed
until three have been refused. CONTROL=1 leaves no block at all, so that writes fail at once. Needs root, for
the mount.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import random
import subprocess
import time

from faults import sh
from rig import NODES, TMP, Client, Node, finish

disk = f"{TMP}/disk"
os.mkdir(disk)
sh("truncate", "-s", "400M", f"{disk}.img")
sh("mkfs.ext4", "-q", "-b", 4096, "-m", 0, f"{disk}.img")
# The load's syncs must not wait for a busy disk. After 20 s a checkpoint would make room for overwrites.
sh("mount", "-o", "loop,nobarrier", f"{disk}.img", disk)
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk])))

p = Node("p", disk)
p.state = f"{TMP}/p.state"
c = Client(p.init().primary("--cache-mb", 64).port)
for _ in range(130):
    c("MSET", *[w for _ in range(100) for w in (b"k%08d" % random.randrange(10**6), os.urandom(1000))])
blocks = os.statvfs(disk).f_bavail - (0 if os.environ.get("CONTROL") else 2)
subprocess.run(["fallocate", "-l", str(blocks * 4096), f"{disk}/other"], stderr=subprocess.DEVNULL)
p.kill()
sh("mount", "-o", "remount,barrier", disk)
sh("sync", f"{disk}.img")
p.start()
time.sleep(1)
waits, refusals = [], 0
while refusals < 3:
    assert len(waits) < 1000, "the primary found room, so the disk was not filled in time"
    began = time.time()
    reply = p.call("COMMIT", "PUT", "a", os.urandom(100_000), timeout=35)
    waits.append(time.time() - began)
    if not isinstance(reply, int):
        assert reply.startswith("NOSPACE"), reply
        refusals += 1
finish(max(waits) < 2.5, f"the longest wait was {max(waits):.1f} s; the last reply: {reply}")
