"""Rolls a member's volume back, block by block, so that its files keep their inodes and times."""
import time

from faults import CONTROL, Disk, put, read, sh
from group_rig import Group
from rig import Node, finish, until


def roll_back_a_member(etcd_is_down=False):
    group, disk = Group(size=2), Disk("disk", 100)
    rolled = group.enlist(Node("m3", disk.root))
    assert group.whole()
    primary = group.primary()
    behind = next(member for member in group.members if member not in (primary, rolled))
    assert rolled.reaches(put(primary, "k", "old"), 20)
    sh("fsfreeze", "-f", disk.root)
    sh("cp", "--sparse=always", disk.image, disk.image + ".snapshot")
    sh("fsfreeze", "-u", disk.root)
    assert group.whole() and group.primary() is primary

    behind.kill()
    if etcd_is_down:
        group.etcd.kill()
    end = time.time() + 2
    while time.time() < end:
        last = put(primary, "k", "new")
    primary.kill(), rolled.kill()
    if not CONTROL:
        sh("umount", disk.root)
        sh("mount", "-o", "loop", disk.image + ".snapshot", disk.root)
    if etcd_is_down:
        group.etcd.start()
    rolled.start(), behind.start()
    if first := group.primary(6):
        print(f"{first.name} leads, and commits", first.call("COMMIT", "PUT", "other", 1))
    group.describe()
    primary.start()
    time.sleep(3)
    leader = until(group.leader_now, 30)
    after = leader and read(leader, "k")
    finish(
        isinstance(after, list) and after[2] == [b"new"],
        f"version {last} was acknowledged; with all three back the primary reads {after}",
    )
