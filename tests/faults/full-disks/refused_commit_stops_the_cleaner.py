"""After one commit is refused for lack of room, freed space is not given back until some other commit
succeeds.

It loads 100 MB onto an ext4 image of its own, and leaves 50 MB free, so that a commit of 56 MiB gets NOSPACE.
It then deletes 450 keys in each 500, and the client sends its commit again every 2 s. The primary should give
the 90 MB back, and the commit should then succeed. CONTROL=1 has the client wait 45 s before it tries again.
Needs root, for the mount.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess
import time

from rig import NODES, TMP, Client, Node, finish, until

KEYS, FREE_MB = 100_000, 50
disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(
    f"truncate -s 450M {disk}.img && mkfs.ext4 -q -b 4096 -m 0 {disk}.img && mount -o loop {disk}.img {disk}",
    shell=True,
    check=True,
)
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk])))


def free_mb():
    return os.statvfs(disk).f_bavail * 4096 / 2**20


p = Node("p", disk)
p.state = f"{TMP}/p.state"
c = Client(p.init().primary().port)
for i in range(0, KEYS, 500):
    assert c("MSET", *[w for j in range(i, i + 500) for w in (b"k%08d" % j, os.urandom(1000))]) == b"OK"
p.stop()
subprocess.run(["fallocate", "-l", str(int((free_mb() - FREE_MB) * 2**20)), f"{disk}/other"], check=True)

c = Client(p.start().port)
large = ["COMMIT", *[w for i in range(4) for w in ("PUT", f"report/{i}", b"text " * (14 * 2**20 // 5))]]
assert c(*large).startswith("NOSPACE")
ranges = [w for i in range(0, KEYS, 500) for w in ("DELRANGE", b"k%08d" % (i + 50), b"k%08d" % (i + 500))]
assert isinstance(c("COMMIT", *ranges), int)
began = time.time()
if os.environ.get("CONTROL"):
    time.sleep(45)
taken = until(lambda: isinstance(c(*large), int), 80, 2)
store = p.status()["store"]
finish(
    bool(taken),
    (
        f"{time.time() - began:.0f} s after the delete the commit"
        f" {'is taken' if taken else 'still gets NOSPACE'}; the tree needs {store['used_bytes'] >> 20} MB,"
        f" the directory has {p.disk_mb()} MB, and the cleaner has moved {store['pages_moved']} pages"
    ),
)
