"""Two of three members with etcd are lost, and the operator follows "A majority is gone": `restore --force`
on the survivor, and a new group name. Its machine also runs etcd, and is snapshotted once it serves. The
other two join on new disks, one of them becomes the primary, and 200 commits are acknowledged. After a power
cut the survivor's machine is rolled back, and starts 5 s before the others.

One of three is a minority, and an etcd that returns old costs no commit. So the member must acknowledge
nothing on its old data. With CONTROL=1 the snapshot is taken when the other two have joined.
"""
import faults

faults.own_mounts()

from command_rig import at, do
from seat_rig import book, finish_by_what_it_holds
from group_rig import Group
from pair_rig import Ledger, must, restore, wipe
from rig import Node, finish

group, disk, ledger = Group(size=2), faults.Disk("disk", 100), Ledger()
group.enlist(Node("m3", disk.root))
m1, m2, m3 = group.members
assert group.whole() and m3.reaches(ledger.commit(group.primary()), 30)
m3.stop()
for lost in (m1, m2):
    lost.kill(), wipe(lost)
restore(m3, "--force", "--patience", "1s")
group.name, group.members = "north2", []
ledger.offer(group.enlist(m3), 3)


def snapshot():
    group.etcd.kill()
    steps = disk.snapshot(), faults.copy_out(group.etcd.dir)
    group.etcd.start()
    return steps


roll_backs = () if faults.CONTROL else snapshot()
group.enlist(m1), group.enlist(m2)
assert group.whole()
do("switchover", at(m3), "--to", "m1")
roll_backs = roll_backs or snapshot()
ledger.commit(m1, 200)
assert isinstance(booked := book(m1, "first"), int)

for each in (m1, m2, m3, group.etcd):
    each.kill()
for roll_back in roll_backs:
    roll_back()
group.etcd.start(), m3.start()
if group.primary(5):
    must(
        not isinstance(again := book(m3, "second"), int),
        f"m3 leads alone, and books a booked slot again at version {again}",
    )
m1.start(), m2.start()
if not (primary := group.primary(30)):
    finish(True, "the group waits")
finish_by_what_it_holds(primary, ledger, booked)
