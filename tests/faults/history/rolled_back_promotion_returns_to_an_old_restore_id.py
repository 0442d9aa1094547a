"""A stopped follower's volume is snapshotted. It is promoted, or with WIPE=1 emptied, and serves under a new
restore id. The volume is then rolled back, with no reboot. Its restore id may only change to a value that it
never had. CONTROL=1 gives it the new id by `restore`.
"""
import os

from faults import CONTROL, Disk, own_mounts, promote, put, read, sh

own_mounts()
from command_rig import nowhere
from pair_rig import wipe
from rig import Node, finish

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
primary, disk = Node("primary").init().primary(), Disk("disk", 100)
depot = Node("depot", disk.root).follower(primary.addr)
assert depot.reaches(put(primary, "slot", "free"), 60)
reads = [read(depot, "slot")]
depot.stop()
roll_back = disk.snapshot()
if CONTROL or os.environ.get("WIPE"):
    depot.tool("restore", "--force") if CONTROL else wipe(depot)
    assert depot.start().reaches(put(primary, "slot", "booked"), 60)
else:
    primary.kill()
    assert promote(depot)[0] == 0
    read(depot.primary(), "slot", 30), put(depot, "slot", "booked")
reads.append(read(depot, "slot"))
assert reads[1][1] != reads[0][1], reads
depot.stop(), roll_back()
reads.append(read(depot.follower(nowhere()), "slot", 30))
finish(reads[2][1] != reads[0][1], f"it read {reads}")
