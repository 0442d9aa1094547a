"""A group's primary has 125 MB free, and a pin that keeps 85 more. Both standbys could have 176 MB at most. A
commit of 60 MB can fit on neither of them, so it gets NOSPACE whatever the primary frees. The pin must last.

CONTROL=1 leaves that commit out.
"""
from faults import CONTROL, Disk, own_mounts, sh, start_group

own_mounts()
import os
import time
from pathlib import Path

from rig import TMP, Client, Node, finish, until

DATA, COMMIT = 85_000_000, 60_000_000
# A commit lies in two logs and in pages, and must leave a reserve.
LEAST_NEEDED = 3 * COMMIT
AMPLE = LEAST_NEEDED + 30_000_000

# The subject is room. Images on a disk that other scripts keep busy would make the members blame their disks.
sh("mount", "-t", "tmpfs", "none", TMP)
disks = [Disk(name, 600) for name in "abc"]
members = [Node(name, disk.root) for name, disk in zip("abc", disks)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
primary = members[0]
assert start_group(members)(20) is primary
client = Client(primary.port)


def write():
    for start in range(0, DATA // 1000, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(version := client("COMMIT", *puts), int), version
    assert all(member.reaches(version, 20) for member in members)


def free(disk):
    space = os.statvfs(disk.root)
    return space.f_bavail * space.f_frsize


def room_when_empty(member, disk):
    return free(disk) + sum(file.stat().st_blocks * 512 for file in Path(member.dir).rglob("*"))


def leave_free(disk, mb, name):
    if (excess := free(disk) - mb * 1_000_000) > 0:
        sh("fallocate", "-l", excess, f"{disk.root}/{name}-{time.time()}")


# What a member keeps in logs it can free for the commit, so its whole room is bounded from the start.
for disk, mb in zip(disks, (365, 260, 260)):
    leave_free(disk, mb, "other")
write()
pin = client("PIN", 600_000)[0]
write()
# A member answers a fuller disk by freeing logs and spare segments. So the standbys end up the roomier.
for _ in range(6):
    for disk, mb in zip(disks, (125, 30, 30)):
        leave_free(disk, mb, "squeeze")
    time.sleep(2)
for disk in disks[1:]:
    for file in Path(disk.root).glob("squeeze-*"):
        file.unlink()
time.sleep(2)
assert until(lambda: primary.status()["store"]["held_disk_bytes"] > 70_000_000, 20)
# Whatever else a member frees, it keeps the random values.
own, *others = (room_when_empty(member, disk) - DATA for member, disk in zip(members, disks))
assert own > AMPLE and max(others) < LEAST_NEEDED, (own, others)
assert isinstance(client("AT", pin, "READ", "a"), list)
if not CONTROL:
    reply = client("COMMIT", *[word for name in "wxyz" for word in ("PUT", name, os.urandom(COMMIT // 4))])
    assert str(reply).startswith("NOSPACE"), reply
time.sleep(2)
reply = client("AT", pin, "READ", "a")
finish(isinstance(reply, list), f"the pin of 10 minutes answers {reply}")
