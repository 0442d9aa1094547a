"""Overwrites of a few records fill a follower's roomy disk with log, for good.

A follower on an ext4 image of its own holds 50 MB, and has 60 MB free. The primary overwrites 1,000 records
with values of the same size, 8 MB a second for 25 s, and stops. The data does not grow, so the follower
should reach the last version: after a rest, or after a restart, or at least once all data is deleted on the
primary.
CONTROL=1 leaves 400 MB free. Needs root, for the mount.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import random

from rig import TMP, Client, Node, encode, finish

KEYS, FREE_MB = 12_500, 400 if CONTROL else 60
disk = Disk("disk", 600)


def free_mb():
    return (s := os.statvfs(disk.root)).f_bavail * s.f_frsize / 2**20


p = Node("p").init().primary()
c = Client(p.port)
for i in range(0, KEYS, 500):
    assert c("MSET", *[w for j in range(i, i + 500) for w in (b"k%08d" % j, os.urandom(4000))]) == b"OK"
f = Node("f", disk.root)
f.state = f"{TMP}/f.state"
assert f.follower(p.addr).reaches(c("VERSION")[0], 40)
f.stop()
sh("fallocate", "-l", int((free_mb() - FREE_MB) * 2**20), f"{disk.root}/other")
print(f"the follower's directory has {f.disk_mb()} MB, and {free_mb():.0f} MB are free")
assert f.start().reaches(1, 20)
began, sent = time.time(), 0
while time.time() < began + 25:
    c.sock.sendall(
        b"".join(
            encode(["COMMIT", "PUT", b"k%08d" % random.randrange(1000), os.urandom(4000)]) for _ in range(20)
        )
    )
    last = [c.reply() for _ in range(20)][-1]
    sent += 20
    time.sleep(max(0, began + sent / 2000 - time.time()))
rested = f.reaches(last, 30)
status = f.status()
print(status["state"], status.get("state_reason"), f.call("VERSION"), "of", last)
restarted = rested or (f.stop(), f.start().reaches(last, 10))[1]
deleted = restarted or f.reaches(c("COMMIT", "DELRANGE", "", ""), 15)
logs = sum(os.path.getsize(f"{f.dir}/{n}") for n in os.listdir(f.dir) if n.startswith("log.")) >> 20
print(f.tail(4))
finish(
    bool(rested),
    (
        f"caught up after a rest: {bool(rested)}, after a restart: {bool(restarted)}, after deleting"
        f" everything: {bool(deleted)}; state {f.status().get('state')}, log {logs} MB, {free_mb():.1f} MB"
        " free"
    ),
)
