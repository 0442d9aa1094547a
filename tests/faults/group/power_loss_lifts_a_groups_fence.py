"""A pair with etcd is replaced by a promotion. It comes back, and is fenced by the new primary,
which then goes out of reach. The power fails just after the member has first said that it is fenced. A fence
is synced at once and holds across restarts, so it must take no commit. CONTROL=1 has the power fail 2 s
later. Needs etcd on PATH, root and a loop device.
"""
import time

from faults import CONTROL, Disk, own_mounts, promote, put

own_mounts()
import random

from group_rig import Group
from rig import Node, finish, until

group = Group(0)
for attempt in range(1, 5):
    disk = Disk(f"disk{attempt}", 400)
    old = Node(f"old{attempt}", disk.root).init()
    group.name, group.members = f"g{attempt}", []
    group.enlist(old)
    second = group.enlist(Node(f"second{attempt}"))
    assert group.primary(among=[old])
    heir = Node(f"heir{attempt}").follower(old.addr)
    assert heir.reaches(put(old, "slot", "free"), 20)
    time.sleep(2), old.kill(), second.kill(), time.sleep(2)
    code, said = promote(heir)
    assert code == 0, said
    second.start()
    group.lead_from(old.start())
    second.kill()  # Or it would keep the fence too.
    time.sleep(1 + random.random())
    heir.args = ["primary"]
    heir.start(wait=0)
    assert until(lambda: old.status().get("state") == "fenced", 30, 0.005), old.status()
    heir.proc.kill()
    time.sleep(2 if CONTROL else 0)
    disk.power_loss(old)
    heir.kill(), old.start(), second.start()
    assert until(lambda: old.status().get("state") in ("serving", "fenced"), 30), old.status()
    reply = old.call("COMMIT", "PUT", "slot", "booked on the old one")
    if isinstance(reply, int):
        finish(
            False,
            f"it was fenced, and after the power loss it acknowledges version {reply} (attempt {attempt})",
        )
    old.kill(), second.kill()
finish(True, "it stayed fenced in 4 attempts")
