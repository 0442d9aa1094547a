"""A large delete has left holes in the data file, and something else has taken that room. A pin keeps a few
MB, and a commit cannot fit with or without it. It gets NOSPACE, so the pin must last as long as was asked.

CONTROL=1 leaves that commit out.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

from rig import TMP, Client, Node, finish, until

KEYS = 80_000
disk = Disk("p", 400)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def write(first, last):
    for start in range(first, last, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(client("COMMIT", *puts), int)


def free():
    return os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize


def mark_all():
    return client("COMMIT", *[word for n in range(0, KEYS, 3) for word in ("PUT", b"k%08d/seen" % n, 1)])


client = Client(p.init().primary().port)
write(KEYS, 2 * KEYS + 20_000)
write(0, KEYS)
assert isinstance(client("COMMIT", "DELRANGE", b"k%08d" % KEYS, "l"), int)
p.stop()
p.start()
assert until(lambda: p.disk_mb() < 105, 60, 0.5)
p.stop()
sh("fallocate", "-l", free() - 40_000_000, f"{disk.root}/other")
client = Client(p.start().port)
assert str(mark_all()).startswith("NOSPACE"), "it must not fit even without a pin"
time.sleep(1)
pinned = client("PIN", 600_000)[0]
write(0, 4000)
time.sleep(22)
print("the file has", os.path.getsize(f"{p.dir}/data") >> 20, "MiB")
print(f"old versions keep {p.status()['store']['held_disk_bytes'] >> 20} MiB; {free() >> 20} MiB are free")
assert isinstance(client("AT", pinned, "READ", "a"), list)
if not CONTROL:
    reply = mark_all()
    print("the scattered commit:", reply)
    assert str(reply).startswith("NOSPACE")
time.sleep(1)
reply = client("AT", pinned, "READ", "a")
print(p.tail(2))
finish(isinstance(reply, list), f"a read at the pin of 10 minutes gives {reply}")
