"""A pair without etcd changes its standby with two of the manual's operations: "Add a
member", and `group remove`, which is also tried first. After that try,
the primary's volume is snapshotted.
The new pair then acknowledges 200 commits, each on
both members. Then that one volume is rolled back, and its member starts with the same options, which list the
new standby.

The rollback of one of a pair must cost no acknowledged commit. The standby runs, can be reached, and has them
all. So the rolled-back member must acknowledge nothing on its old data. It may wait, or catch up.

With CONTROL=1 the snapshot is taken a moment later, when the new standby has joined.
"""
import faults

faults.own_mounts()

import time

import rig
from group_rig import command
from pair_rig import Site, must
from seat_rig import change_standby

site = Site(on_disks=[1])
m1, m2 = site.members
code, said = command("group", "remove", m2.name, "--address", f"127.0.0.1:{m1.port}")
print(f"remove exits {code}: {said}")
if not faults.CONTROL:
    roll_back = m1.disk.snapshot()
m3 = change_standby(site, m1, m2)
if faults.CONTROL:
    roll_back = m1.disk.snapshot()
site.commit(m1, 200)
assert isinstance(booked := m1.call("COMMIT", "IFABSENT", "slot/12", "PUT", "slot/12", "first"), int)
assert m3.reaches(booked, 30)

m1.kill()
roll_back()
site.enlist(m1)

primary = site.primary(20)
time.sleep(3)
site.describe()
if not primary:
    site.take_over(primary := m3)
again = primary.call("COMMIT", "IFABSENT", "slot/12", "PUT", "slot/12", "second")
held = primary.call("READ", *site.acknowledged)
must(isinstance(held, list), f"{primary.name} reads {held}")
lost = sum(value != wanted for value, wanted in zip(held[2], site.acknowledged.values()))
rig.finish(
    lost == 0 and not isinstance(again, int),
    f"{primary.name} is the primary, and lacks {lost} of {len(site.acknowledged)} acknowledged commits;"
    " a slot that was"
    f" booked at version {booked} is booked again with the answer {str(again)[:40]}",
)
