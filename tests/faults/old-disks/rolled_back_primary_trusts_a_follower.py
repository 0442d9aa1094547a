"""A primary's volume is rolled back, first while it has no follower, and then beside one that has missed the
lost commits too. It must give no version out twice. CONTROL=1 only restarts it.
"""
from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
from rig import Node, finish, until

disk = Disk("disk")
primary, depot = Node("primary", disk.root).init().primary(), Node("depot")
given = [put(primary, "k", "first")]


def lose_commits():
    roll_back = disk.snapshot()
    given.extend(put(primary, "k", "lost") for _ in range(20))
    primary.kill()
    if not CONTROL:
        roll_back()
    read(primary.start(), "k")


lose_commits()
given.append(put(primary, "k", "alone"))
assert depot.follower(primary.addr).reaches(given[-1], 20)
assert until(lambda: b"depot" in open(f"{primary.dir}/fleet", "rb").read(), 20)
depot.stop()
lose_commits()
depot.start()
assert until(lambda: depot.status()["state"] == "in_step", 20)
given.append(put(primary, "k", "followed"))
assert depot.reaches(given[-1], 20) and depot.status()["snapshots_applied"] == 0
finish(given[0] == 2 and given == sorted(set(given)), f"it gave out {given}")
