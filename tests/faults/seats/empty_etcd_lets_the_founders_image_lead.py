"""A group of three is set up with etcd as the manual says, and the first member's volume is snapshotted
before the others join. After 200 commits the site goes down. etcd comes back empty, and that one member comes
back from its snapshot, 5 s before the other two.

"Nothing is lost while at most one seat is suspect, whatever etcd does". So whichever member acknowledges
commits must have all the earlier ones.

With CONTROL=1 etcd keeps its data.
"""
import faults

faults.own_mounts()

import shutil
import time

import rig
from group_rig import Group
from pair_rig import Ledger, must

disk, ledger = faults.Disk("disk", 100), Ledger()
group = Group(size=1, founder=rig.Node("m1", disk.root).init())
roll_back = disk.snapshot()
for name in ("m2", "m3"):
    group.enlist(rig.Node(name))
assert group.whole()
m1, m2, m3 = group.members
ledger.commit(group.primary(), 200)

for each in (m1, m2, m3, group.etcd):
    each.kill()
if not faults.CONTROL:
    shutil.rmtree(group.etcd.dir)
roll_back()
group.etcd.start()
m1.start()
time.sleep(5)
m2.start()
m3.start()
time.sleep(5)

primary = group.primary(30)
group.describe()
must(primary, "with every member back, none leads")
ledger.commit(primary)
ledger.is_held_by(primary)
rig.finish(True, f"{primary.name} leads, with all {len(ledger.acknowledged)} acknowledged commits")
