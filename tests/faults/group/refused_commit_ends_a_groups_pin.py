"""On a group's primary, a commit of 45 MB cannot fit with or without a small pin. The pin must outlast it.

CONTROL=1 leaves that commit out.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

from group_rig import Group
from rig import TMP, Client, Node, finish

disk = Disk("p", 200)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def write(first, last):
    for start in range(first, last, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(client("COMMIT", *puts), int)


def free():
    return os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize


group = Group(2, options=(), founder=p.init())
client = Client(p.port)
write(0, 20_000)
group.members[1].stop(), p.stop()
sh("fallocate", "-l", free() - 40_000_000, f"{disk.root}/other")
p.start(), group.members[1].start()
assert group.whole() and group.primary() is p
time.sleep(2)
client = Client(p.port)
pinned = client("PIN", 600_000)[0]
write(0, 4000)
time.sleep(22)
print(f"old versions keep {p.status()['store']['held_disk_bytes'] >> 20} MiB; {free() >> 20} MiB are free")
assert isinstance(client("AT", pinned, "READ", "a"), list)
if not CONTROL:
    reply = client("COMMIT", *[word for key in "abc" for word in ("PUT", key, os.urandom(15_000_000))])
    print("the large commit:", reply)
    assert str(reply).startswith("NOSPACE")
time.sleep(1)
reply = client("AT", pinned, "READ", "a")
print(p.tail(2))
finish(isinstance(reply, list), f"a read at the pin of 10 minutes gives {reply}")
