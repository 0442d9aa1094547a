"""A primary has 400 MB of data and 70 MB free, and a pin keeps 2 MB. A commit of 28 MB cannot fit with or
without the pin, since a put leaves 4% of the data free. It gets NOSPACE, so the pin must last.

CONTROL=1 leaves that commit out.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

from rig import TMP, Client, Node, finish, until

disk = Disk("p", 700)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def write(keys):
    for start in range(0, keys, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(client("COMMIT", *puts), int)


def commit_photos():
    return client("COMMIT", *[word for name in "ab" for word in ("PUT", name, os.urandom(14_000_000))])


client = Client(p.init().primary().port)
write(400_000)
p.stop()
p.start()
time.sleep(2)
p.stop()
space = os.statvfs(disk.root)
sh("fallocate", "-l", space.f_bavail * space.f_frsize - 70_000_000, f"{disk.root}/other")
client = Client(p.start().port)
assert str(commit_photos()).startswith("NOSPACE"), "it must not fit even without a pin"
time.sleep(1)
pinned = client("PIN", 600_000)[0]
write(3000)
assert until(lambda: p.status()["store"]["held_disk_bytes"], 40, 0.5)
time.sleep(2)
print(f"the pin keeps {p.status()['store']['held_disk_bytes'] >> 20} MiB")
assert isinstance(client("AT", pinned, "READ", "a"), list)
if not CONTROL:
    print("the large commit:", reply := commit_photos())
    assert str(reply).startswith("NOSPACE")
time.sleep(1)
reply = client("AT", pinned, "READ", "a")
finish(isinstance(reply, list), f"a read at the pin of 10 minutes gives {reply}")
