"""One read of a group's primary hangs, for a commit's condition, while clients' reads of the same disk go on.

A standby should take over, so that commits go on. The disk is a FUSE mount in a namespace of the script's
own, so it needs root. CONTROL=1 has no such clients.
"""
import os
import random
import threading
import time

from faults import CONTROL, own_mounts

own_mounts()
from group_rig import Group
from hanging_disk import hang, mount
from rig import Node, finish, until

disk = mount()
first = Node("m1")
first.dir = f"{disk}/m1"
group = Group(founder=first.init(), options=("--cache-mb", 16))
for batch in range(60):
    last = first.call(
        "COMMIT", *[x for i in range(1000) for x in ("PUT", f"k{batch:03}{i:05}", os.urandom(1000))]
    )
assert all(m.reaches(last, 20) for m in group.members)
time.sleep(3)
assert group.primary() is first


def keep_reading():
    while not CONTROL:
        first.call("READ", f"k{random.randrange(60):03}{random.randrange(1000):05}", timeout=2)
        time.sleep(0.02)


threading.Thread(target=keep_reading, daemon=True).start()
hang("one")
began = time.time()
conditions = [x for batch in range(60) for x in ("IFABSENT", f"k{batch:03}00500x")]
print("the commit:", first.call("COMMIT", *conditions, "PUT", "cargo", 0, timeout=2))
taken = until(
    lambda: any(isinstance(m.call("COMMIT", "PUT", "cargo", 1, timeout=2), int) for m in group.members),
    40,
    0.2,
)
waited = time.time() - began
group.describe()
hang("")
finish(taken, f"after {waited:.0f} s commits are {'taken' if taken else 'still taken by no member'}")
