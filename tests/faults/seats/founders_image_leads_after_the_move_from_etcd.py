"""A group of three is set up with etcd as the manual says, and the first member's volume is snapshotted
before the others join. The group later stops using etcd, one member at a time, and acknowledges 200 commits.
Then that one volume is rolled back, and its member starts with its present options, whose --members lists all
three. A client that was using it reconnects.

One member of three was rolled back, and the other two run and can be reached. So no commit may be lost, and
no two members may acknowledge conflicting ones.

With CONTROL=1 the snapshot is taken when all three have joined.
"""
import faults

faults.own_mounts()

import time

import rig
from seat_rig import book, finish_by_what_it_holds
from group_rig import Group, command
from pair_rig import Ledger, must, start_as_member

disk, ledger = faults.Disk("disk", 100), Ledger()
group = Group(size=1, founder=rig.Node("m1", disk.root).init())
roll_back = disk.snapshot()
for name in ("m2", "m3"):
    group.enlist(rig.Node(name))
assert group.whole()
if faults.CONTROL:
    roll_back = disk.snapshot()
m1, m2, m3 = group.members
for member in (m3, m2, m1):
    member.stop()
    start_as_member(member, group.members)
    assert group.whole()
group.etcd.kill()
assert command("switchover", f"127.0.0.1:{m1.port}", "--to", "m1")[0] == 0
ledger.commit(m1, 200)
assert isinstance(booked := book(m1, "first"), int)

m1.kill()
roll_back()
m1.start()
end, again = time.time() + 3, None
while time.time() < end and not isinstance(again, int):
    again = book(m1, "second")
early = ledger.offer(m1, 1)
group.primary(20)
time.sleep(5)
group.describe()
if not (primary := group.primary(5)):
    ledger.take_over(primary := m2)
must(
    not isinstance(again, int),
    f"a slot that was booked at version {booked} is booked again by m1 at {again},"
    f" which acknowledges {early} more"
    f" commits; {primary.name} then leads, at version {primary.status().get('version')}",
)
finish_by_what_it_holds(primary, ledger, booked)
