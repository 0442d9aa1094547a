"""Both standbys of a group have 40 MB free, and the primary has plenty. Each standby has a pin that keeps a
few MB. A commit of 45 MB cannot fit with or without them. It gets NOSPACE, so the pins must last.

CONTROL=1 leaves that commit out.
"""
from faults import CONTROL, Disk, own_mounts, sh, start_group

own_mounts()
import os
import time

from group_rig import command
from rig import TMP, Client, Node, finish, until

disks = [Disk(name, 300) for name in "bc"]
members = [Node("a")] + [Node(name, disk.root) for name, disk in zip("bc", disks)]
for member in members:
    member.state = f"{TMP}/{member.name}.state"
primary, standbys = members[0], members[1:]
assert start_group(members)(20) is primary
client = Client(primary.port)


def write(keys):
    for start in range(0, keys, 500):
        puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
        assert isinstance(version := client("COMMIT", *puts), int), version
    assert all(standby.reaches(version, 20) for standby in standbys)


def commit_photos():
    return client("COMMIT", *[word for name in "xyz" for word in ("PUT", name, os.urandom(15_000_000))])


def held(node):
    return node.status()["store"]["held_disk_bytes"] >> 20


write(20_000)
for standby, disk in zip(standbys, disks):
    standby.stop()
    space = os.statvfs(disk.root)
    sh("fallocate", "-l", space.f_bavail * space.f_frsize - 40_000_000, f"{disk.root}/other")
    standby.start()
    # Or stopping the next would leave the primary without a majority.
    assert command("group", "wait", f"127.0.0.1:{primary.port}")[0] == 0
    assert standby.reaches(client("VERSION")[0], 20)
time.sleep(2)
assert str(commit_photos()).startswith("NOSPACE"), "it must not fit even without a pin"
time.sleep(3)
pins = [standby.call("PIN", 600_000)[0] for standby in standbys]
write(3000)
assert until(lambda: all(map(held, standbys)), 40, 0.5)
time.sleep(2)


def reads():
    return [standby.call("AT", pin, "READ", "a") for standby, pin in zip(standbys, pins)]


print("the pins keep", [held(standby) for standby in standbys], "MiB")
assert all(isinstance(reply, list) for reply in reads())
if not CONTROL:
    print("the large commit:", reply := commit_photos())
    assert str(reply).startswith("NOSPACE")
time.sleep(2)
ended = [reply for reply in reads() if not isinstance(reply, list)]
finish(not ended, f"{len(ended)} of 2 pins of 10 minutes have ended: {ended[:1]}")
