"""A pin keeps about a quarter of the room on a short disk. A client commits 37 MB of index keys that share
a long prefix, and so need few pages. That fits without the pin, so the pin must give way.

CONTROL=1 takes no pin.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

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


client = Client(p.init().primary().port)
write(0, 20_000)
p.stop()
sh("fallocate", "-l", free() - 44_000_000, f"{disk.root}/other")
client = Client(p.start().port)
if not CONTROL:
    pinned = client("PIN", 600_000)[0]
write(0, 12_000)
time.sleep(22)
prefix = b"index/" + b"by-consignee-and-route/" * 17
commit = [word for n in range(92_000) for word in ("PUT", prefix + b"%08d" % n, "")]
print(f"old versions keep {p.status()['store']['held_disk_bytes'] >> 20} MiB; {free() >> 20} MiB are free")
assert CONTROL or isinstance(client("AT", pinned, "READ", "a"), list)
for _ in range(5):
    if isinstance(reply := client("COMMIT", *commit), int):
        break
    time.sleep(1)
finish(isinstance(reply, int), f"the last of up to five tries gets {reply}")
