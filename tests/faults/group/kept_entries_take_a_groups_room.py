"""A member has 52 MiB free, a pin keeps 30 MB, and entries that it has applied keep over 30 MB. A commit of
26 MiB needs room from both, so both must give way.

CONTROL=1 takes no pin, and leaves more free.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import random
import time

from group_rig import Group
from rig import TMP, Client, Err, Node, encode, finish, until

KEYS = 60_000
chance = random.Random(1)
disk = Disk("p", 600)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def key(number):
    return b"k%08d" % number


def puts(numbers):
    return [word for number in numbers for word in ("PUT", key(number), chance.randbytes(1000))]


def refusals(commits):
    client.sock.sendall(b"".join(encode(["COMMIT", *commit]) for commit in commits))
    return [reply for reply in (client.reply() for _ in commits) if isinstance(reply, Err)]


def free():
    return os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize


group = Group(2, options=(), founder=p.init())
client = Client(p.port)
for first in range(0, KEYS, 500):
    assert not refusals([puts(range(first, first + 500))])
group.members[1].stop(), p.stop()
sh("fallocate", "-l", free() - 70_000_000, f"{disk.root}/other")
p.start(), group.members[1].start()
assert group.whole() and group.primary() is p
time.sleep(2)
client = Client(p.port)

pinned = client("VERSION" if CONTROL else "PIN", *([] if CONTROL else [600_000]))[0]
for first in range(0, KEYS // 2, 500):
    assert not refusals([puts(range(first, first + 500))])
time.sleep(22)
if not CONTROL and free() > 52 << 20:
    sh("fallocate", "-l", free() - (52 << 20), f"{disk.root}/more")
large = ["PUT", "a", chance.randbytes(13 << 20), "PUT", "b", chance.randbytes(13 << 20)]
taken = until(lambda: not refusals([large]), 15, 1)
lives = isinstance(client("AT", pinned, "READ", "a"), list)
held = p.status()["store"]["held_disk_bytes"] / 1e6
finish(taken, f"the commit was taken within 15 s: {bool(taken)}; the pin lives: {lives}, with {held:.0f} MB")
