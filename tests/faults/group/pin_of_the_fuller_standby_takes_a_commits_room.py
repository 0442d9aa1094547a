"""One standby of a group has 60 MB free. The other has 50, and a pin that keeps 30 more. A commit of 23 MB
fits on that one without the pin, so on a majority. It must be made, since pins give way to commits.

CONTROL=1 leaves the first standby 40 MB, so that the one with the pin is the roomier.
"""
from faults import CONTROL, Disk, own_mounts, sh, start_group

own_mounts()
import os
import time

from rig import TMP, Client, Node, finish, until

disks = [Disk(name, 300) for name in "bc"]
members = [Node("a")] + [Node(name, disk.root) for name, disk in zip("bc", disks)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
primary, pinned, other = members
assert start_group(members)(20) is primary
client = Client(primary.port)


def write():
    for start in range(0, 30_000, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(version := client("COMMIT", *puts), int), version
    assert pinned.reaches(version, 20) and other.reaches(version, 20)


def leave_free(disk, mb):
    space = os.statvfs(disk.root)
    if (excess := space.f_bavail * space.f_frsize - mb * 1_000_000) > 0:
        sh("fallocate", "-l", excess, f"{disk.root}/other-{time.time()}")


def held():
    return pinned.status()["store"]["held_disk_bytes"] >> 20


write()
assert isinstance(pinned.call("PIN", 600_000), list)
write()
# A standby answers a fuller disk by freeing logs and spare segments.
for _ in range(6):
    leave_free(disks[0], 50), leave_free(disks[1], 40 if CONTROL else 60)
    time.sleep(2)
assert until(lambda: held() >= 25, 20), held()
photos = [word for name in "xy" for word in ("PUT", name, os.urandom(11_500_000))]
replies = []
made = until(lambda: replies.append(client("COMMIT", *photos)) or isinstance(replies[-1], int), 12, 1)
finish(made, f"try {len(replies)} gave {replies[-1]}; the pin keeps {held()} MiB")
