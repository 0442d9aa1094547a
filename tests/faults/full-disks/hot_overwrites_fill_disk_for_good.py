"""Overwrites of a few keys fill, for good, a disk that is twice the size of the data.

Loads 100 MB onto an ext4 image of its own, and leaves 100 MB free. Then it overwrites 100 of the keys with
values of the same size, 10,000 times a second for 25 s, and stops. The data does not grow, so no commit
should be refused. After a further 25 s of rest, and after a restart, it tries one more overwrite and a
delete.
CONTROL=1 spreads the same overwrites over all the keys. Needs root, for the mount.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import random
import subprocess
import time

from rig import NODES, TMP, Client, Err, Node, encode, finish, until

KEYS, FREE_MB = 100_000, 100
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
print(f"the directory has {p.disk_mb()} MB, and {free_mb():.0f} MB are free")

c = Client(p.start().port)
spread = KEYS if os.environ.get("CONTROL") else 100
began, sent, refused = time.time(), 0, 0
while time.time() < began + 25:
    c.sock.sendall(
        b"".join(
            encode(["COMMIT", "PUT", b"k%08d" % random.randrange(spread), os.urandom(1000)])
            for _ in range(100)
        )
    )
    refused += sum(isinstance(c.reply(), Err) for _ in range(100))
    sent += 100
    time.sleep(max(0, began + sent / 10_000 - time.time()))


def put():
    return p.call("COMMIT", "PUT", b"k%08d" % 1, os.urandom(1000))


until(lambda: not isinstance(put(), Err), 25, 1)
rested = put()
p.stop()
p.start()
time.sleep(2)
restarted, deleted = put(), p.call("COMMIT", "DELRANGE", "", "")
logs = sum(os.path.getsize(f"{p.dir}/{n}") for n in os.listdir(p.dir) if n.startswith("log.")) >> 20


def short(r):
    return r.split()[0] if isinstance(r, Err) else "a version"


finish(
    refused == 0 and not any(isinstance(r, Err) for r in (rested, restarted, deleted)),
    (
        f"{refused} of {sent} overwrites refused; after a rest {short(rested)}, after a restart"
        f" {short(restarted)}, deleting everything {short(deleted)}; the log has {logs} MB, and"
        f" {free_mb():.1f} MB are free"
    ),
)
