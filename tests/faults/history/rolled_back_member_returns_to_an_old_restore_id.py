"""The volume of a pair's primary is snapshotted. The standby's disk fills, and both reboot, so the primary
takes a new restore id. With room again, its volume is rolled back, and it catches up. Its restore id may only
change to a value that it never had. CONTROL=1 leaves out the rollback.
"""
import os
import signal

from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from command_rig import commit
from group_rig import Pair
from rig import TMP, Client, Node, encode, finish, until

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
disk, small = Disk("volume", 100), f"{TMP}/small"
os.mkdir(small), sh("mount", "-t", "tmpfs", "-o", "size=64m", "none", small)
member, standby = Node("m1", disk.root).init(), Node("m2", small)
pair = Pair(nodes=[member, standby])
put(member, "slot", "free")
reads = [read(member, "slot")]
roll_back = disk.snapshot()


def sync_on_the_primary_alone():
    """A commit of 4 MB. A primary that has missed its standby for a moment takes none."""
    standby.proc.send_signal(signal.SIGCONT)
    assert pair.whole()
    client, version = Client(member.port), commit(member, "PUT", "other", "v")
    large = encode(
        ["COMMIT", *[word for n in range(100) for word in ("PUT", f"scan/{n}", os.urandom(40_000))]]
    )
    client.sock.sendall(large[:-1])
    standby.proc.send_signal(signal.SIGSTOP)
    os.waitpid(standby.proc.pid, os.WUNTRACED)
    client.sock.sendall(large[-1:])
    return until(lambda: member.status()["group"]["synced_version"] > version, 10)


assert until(sync_on_the_primary_alone, 120)
member.kill(), standby.kill()
sh("sh", "-c", f"cat /dev/zero >> {small}/filler; true")
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that they can see of a reboot
member.start(), standby.start()
reads.append(read(member, "slot", 60))
assert isinstance(reads[1], list) and reads[1][1] != reads[0][1], reads

os.remove(f"{small}/filler")
assert pair.whole()
booked = commit(pair.primary(), "PUT", "slot", "booked")
member.kill()
CONTROL or roll_back()
if os.environ.get("REBOOT"):
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
assert member.start().reaches(booked, 60)
reads.append(read(member, "slot"))
finish(reads[2][1] != reads[0][1], f"it read {reads}")
