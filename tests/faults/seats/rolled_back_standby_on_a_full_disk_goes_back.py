"""A standby of three shows a version. Its volume is then rolled back to an earlier snapshot, at which another
program had left it with 2 MB of room. It starts in touch with the primary, which tells it how far the group
has got. It must answer LOADING, catch up or take a new restore id, and not go back under the same one.

CONTROL=1 leaves its disk with room.
"""
import faults

faults.own_mounts()

import os
import shutil

from faults import CONTROL, Disk, put, read, sh
from group_rig import Pair
from rig import Node, finish

disk = Disk("volume", 100)
standby = Node("m3", disk.root)
group = Pair(nodes=[Node("m1").init(), Node("m2"), standby])
primary = group.primary()
assert primary is not standby and standby.reaches(put(primary, "slot/12", "free"), 30)

standby.stop()
other = f"{disk.root}/other"
sh("fallocate", "-l", 1 if CONTROL else shutil.disk_usage(disk.root).free - 2_000_000, other)
roll_back = disk.snapshot()
os.remove(other)
standby.start()
assert group.whole()
for number in range(50):
    put(primary, f"document/{number}", os.urandom(100_000))
assert standby.reaches(put(primary, "slot/12", "booked"), 30)
before = read(standby, "slot/12")

standby.kill()
roll_back()
standby.start()
after = read(standby, "slot/12", 20)
status = standby.status()
if not isinstance(after, list):
    finish(after.startswith("LOADING"), after)
finish(
    after[0] >= before[0] or after[1] != before[1],
    f"it read {before}, and then {after}; it is {status['state']}, with the source {status['source']}",
)
