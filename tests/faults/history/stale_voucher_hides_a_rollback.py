"""A depot shows a booking. Its volume is then rolled back, with no reboot, and a primary that lacks the
booking vouches for it. The depot must not serve without the booking under the same restore id.

By default the primary was on the same volume. With HOW=replaced, only the depot is rolled back: the booking
came from a promoted follower, and the depot now reaches only the old primary, which has not heard of that.
CONTROL=1 starts that primary only after the depot's first read.
"""
import os

from faults import CONTROL, Disk, own_mounts, promote, put, read

own_mounts()
from rig import TMP, Node, finish

replaced = os.environ.get("HOW") == "replaced"
disk = Disk("disk")
writer = primary = Node("primary", TMP if replaced else disk.root).init().primary()
heir, depot = Node("heir"), Node("depot", disk.root)
depot.follower(f"{primary.addr},{heir.addr}")
free = put(primary, "slot", "free")
assert depot.reaches(free, 20) and (not replaced or heir.follower(primary.addr).reaches(free, 20))
roll_back = disk.snapshot()
if replaced:
    primary.kill()
    assert promote(heir)[0] == 0
    read(writer := heir.primary(), "slot", 30)
assert depot.reaches(put(writer, "slot", "booked"), 40)
before = read(depot, "slot")
depot.kill(), writer.kill()
roll_back()
if not CONTROL:
    assert isinstance(read(primary.start(), "slot", 30), list)
after = read(depot.start(), "slot", 30)
finish(
    after[1] != before[1] or after[2] == before[2],
    f"it read {before}, and then {after}; unvouched: {depot.status()['unvouched']}",
)
