"""A group's primary has 50 MB free, and a pin that keeps 30 more. Both standbys have 60 MB, and no pin. A
commit of 23 MB can fit on neither of them, so it gets NOSPACE whatever the primary frees. The pin must last.

CONTROL=1 leaves that commit out.
"""
from faults import CONTROL, Disk, own_mounts, sh, start_group

own_mounts()
import os
import time

from rig import TMP, Client, Node, finish, until

disks = [Disk(name, 300) for name in "abc"]
members = [Node(name, disk.root) for name, disk in zip("abc", disks)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
primary = members[0]
assert start_group(members)(20) is primary
client = Client(primary.port)


def write():
    for start in range(0, 30_000, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(version := client("COMMIT", *puts), int), version
    assert all(member.reaches(version, 20) for member in members)


def leave_free(disk, mb):
    space = os.statvfs(disk.root)
    if (excess := space.f_bavail * space.f_frsize - mb * 1_000_000) > 0:
        sh("fallocate", "-l", excess, f"{disk.root}/other-{time.time()}")


write()
pin = client("PIN", 600_000)[0]
write()
# A member answers a fuller disk by freeing logs and spare segments.
for _ in range(6):
    for disk, mb in zip(disks, (50, 60, 60)):
        leave_free(disk, mb)
    time.sleep(2)
assert until(lambda: primary.status()["store"]["held_disk_bytes"] > 25_000_000, 20)
assert isinstance(client("AT", pin, "READ", "a"), list)
if not CONTROL:
    reply = client("COMMIT", *[word for name in "xy" for word in ("PUT", name, os.urandom(11_500_000))])
    assert str(reply).startswith("NOSPACE"), reply
time.sleep(2)
reply = client("AT", pin, "READ", "a")
finish(isinstance(reply, list), f"the pin of 10 minutes answers {reply}")
