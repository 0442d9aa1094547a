"""A follower is stopped, and its volume is snapshotted before it becomes the standby of a pair. As the
standby it shows a later version under the same restore id. Its volume is then rolled back, with no reboot,
and it starts as the follower that it was. It must not show the older version under that restore id. CONTROL=1
lets it stay a follower.
"""
from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from command_rig import commit, nowhere
from pair_rig import start_as_member
from rig import Node, finish, until

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
primary, disk = Node("primary").init().primary(), Disk("disk", 100)
depot = Node("depot", disk.root).follower(primary.addr)
assert depot.reaches(put(primary, "slot", "free"), 60)
depot.stop()
roll_back = disk.snapshot()

if CONTROL:
    depot.start()
else:
    primary.stop()
    for node in primary, depot:
        start_as_member(node, [primary, depot])
assert depot.reaches(commit(primary, "PUT", "slot", "booked", seconds=60), 60)
before = read(depot, "slot", 30)
depot.stop()

roll_back()
after = read(depot.follower(nowhere()), "slot", 30)
depot.stop()
depot.follower(primary.addr)
until(lambda: depot.status().get("state") == "in_step" and not depot.status()["unvouched"], 15)
finish(
    after[0] >= before[0] or after[1] != before[1],
    f"it read {before}, after the rollback {after}, and once in touch {read(depot, 'slot')}",
)
