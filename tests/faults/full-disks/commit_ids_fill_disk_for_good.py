"""Overwrites that carry commit IDs fill, for good, a disk that is twice the size of the data.

Loads 40 MB onto an ext4 image of its own, and leaves 45 MB free. Then it overwrites small values all over the
data, each commit with an ID, up to 3,000,000 times or for 100 s. The data does not grow, so no commit should
be refused.
CONTROL=1 sends no IDs. Needs root, for the mount.
"""
# Takes minutes
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess
import time

from rig import NODES, TMP, Client, Err, Node, finish, until

KEYS, FREE_MB = 40_000, 45
disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(
    f"truncate -s 250M {disk}.img && mkfs.ext4 -q -b 4096 -m 0 {disk}.img && mount -o loop {disk}.img {disk}",
    shell=True,
    check=True,
)
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk])))


def free_mb():
    return os.statvfs(disk).f_bavail * 4096 / 2**20


p = Node("p", disk)
p.state = f"{TMP}/p.state"
c = Client(p.init().primary().port, 100)
for i in range(0, KEYS, 500):
    c(
        "MSET",
        *[w for j in range(i, i + 500) for w in (b"k%08d" % j, os.urandom(1000), b"k%08dn" % j, b"00000000")],
    )
p.stop()
subprocess.run(["fallocate", "-l", str(int((free_mb() - FREE_MB) * 2**20)), f"{disk}/other"], check=True)

c = Client(p.start().port, 100)
head = (
    b"*4\r\n$6\r\nCOMMIT\r\n%.0a%.0a"
    if os.environ.get("CONTROL")
    else b"*8\r\n$6\r\nCOMMIT\r\n$2\r\nID\r\n$9\r\n%09d\r\n$5\r\nSINCE\r\n$16\r\n%016d\r\n"
)
form = head + b"$3\r\nPUT\r\n$10\r\nk%08dn\r\n$8\r\n%08d\r\n"
began, sent, refused = time.time(), 0, 0
while sent < 3_000_000 and time.time() < began + 100 and refused < 20_000:
    since = c("VERSION")[0]
    c.sock.sendall(b"".join([form % (i, since, i // 40 % KEYS, i) for i in range(sent, sent + 5000)]))
    refused += sum(c.file.readline().startswith(b"-") for _ in range(5000))
    sent += 5000


def put():
    return not isinstance(p.call("COMMIT", "PUT", "k00000000n", "11111111"), Err)


rested = until(put, 25, 1)


def size(stem):
    return sum(os.stat(f"{p.dir}/{n}").st_blocks for n in os.listdir(p.dir) if n.startswith(stem)) >> 11


finish(
    not refused and rested,
    (
        f"{refused} of {sent} overwrites refused; after a rest one is {'taken' if rested else 'refused'};"
        f" ids.* has {size('ids.')} MB, the log {size('log.')} MB, data {size('data')} MB, and"
        f" {free_mb():.1f} MB are free"
    ),
)
