"""Each member of a pair has 50 MB free, and a pin. At first only the primary's keeps 30 MB, so a commit
of 23 MB cannot fit on the standby: it gets NOSPACE, and the pin lasts. Once the standby's keeps as much,
it is taken.

CONTROL=1 leaves the first try out.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

from group_rig import Pair
from rig import TMP, Client, Node, finish, until

disks = [Disk(name, 300) for name in "ab"]
members = [Node(name, disk.root) for name, disk in zip("ab", disks)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
pair = Pair(nodes=(members[0].init(), members[1]))
primary, standby = pair.primary(), pair.standbys()[0]
client = Client(primary.port)


def write():
    for start in range(0, 30_000, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(version := client("COMMIT", *puts), int), version
    assert standby.reaches(version, 20)


def pin_and_fill(member):
    for disk in disks:
        sh("rm", "-rf", f"{disk.root}/other")
        os.mkdir(f"{disk.root}/other")
    pin = member.call("PIN", 600_000)[0]
    write()
    assert until(lambda: member.status()["store"]["held_disk_bytes"] > 28_000_000, 60)
    # A member answers a fuller disk by freeing logs and spare segments.
    for turn in range(4):
        for disk in disks:
            space = os.statvfs(disk.root)
            if (excess := space.f_bavail * space.f_frsize - 50_000_000) > 0:
                sh("fallocate", "-l", excess, f"{disk.root}/other/{turn}")
        time.sleep(1)
    return pin


def commit_photos():
    return client("COMMIT", *[word for name in "xy" for word in ("PUT", name, os.urandom(11_500_000))])


write()
pin = pin_and_fill(primary)
assert CONTROL or str(reply := commit_photos()).startswith("NOSPACE"), reply
time.sleep(1)
lasted = isinstance(client("AT", pin, "READ", "a"), list)
pin_and_fill(standby)
reply = commit_photos()
finish(lasted and isinstance(reply, int), f"the first pin lasted: {lasted}; the second try gave {reply}")
