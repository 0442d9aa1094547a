"""In a group of three, a standby's volume is snapshotted, fills, and reboots, so it takes a new restore id.
The group goes on committing. The volume is then rolled back, with a reboot. Its restore id may only change to
a value that it never had. CONTROL=1 frees the disk and lets the member catch up before the rollback.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, read, sh

own_mounts()
from command_rig import commit
from group_rig import Pair
from pair_rig import fill
from rig import Node, finish

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
disk = Disk("volume", 100)
first, member = Node("m1").init(), Node("m3", disk.root)
group = Pair(nodes=[first, Node("m2"), member])
group.lead_from(first)
assert member.reaches(commit(first, "PUT", "slot", "free"), 20)
reads = [read(member, "slot")]
roll_back = disk.snapshot()
free = fill(disk)


def reboot():
    member.kill()
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of one


for n in range(40):
    commit(first, "PUT", f"scan/{n}", os.urandom(1_000_000))
reboot()
reads.append(read(member.start(), "slot", 60))
assert isinstance(reads[1], list) and reads[1][1] != reads[0][1], reads
for n in range(20):
    booked = commit(first, "PUT", "slot", "booked")
    time.sleep(0.5)
if CONTROL:
    free()
    commit(first, "DELRANGE", "scan/", "scan0")
    assert group.whole(60)
    time.sleep(3)
group.describe()
reboot()
roll_back()
assert member.start().reaches(booked, 60)
time.sleep(2)
reads.append(read(member, "slot"))
finish(
    reads[2][1] != reads[0][1],
    f"the group acknowledged 20 commits between the last two of its reads: {reads}",
)
