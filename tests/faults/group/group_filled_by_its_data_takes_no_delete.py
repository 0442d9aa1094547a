"""Plain puts fill the three equal disks of a group. A primary whose own data filled the disk should still
take deletes, and then go on by itself. Needs `unshare -m`. CONTROL=1 has a single primary instead.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts

own_mounts()
from group_rig import Group
from rig import Err, Node, finish, until

nodes = [Node(f"m{n}", Disk(f"d{n}", int(os.environ.get("MB", 150))).root) for n in range(1, 4)]
nodes[0].init()
if CONTROL:
    nodes = [nodes[0].primary("--cache-mb", 64)]
else:
    group = Group(size=0)
    for node in nodes:
        group.enlist(node)
    assert group.whole()


def commit(*words):
    primary = next((node for node in nodes if node.call("ROLE", timeout=2)[0] == b"master"), None)
    return primary.call("COMMIT", *words, timeout=10) if primary else Err("no member says `master`")


made, last = 0, time.time()
while time.time() < last + 5:
    reply = commit(*[word for n in range(200) for word in ("PUT", f"k{made:06}-{n}", os.urandom(1000))])
    if isinstance(reply, int):
        made, last = made + 1, time.time()
    else:
        time.sleep(0.2)
print(f"after {made} commits: {reply}")
assert made > 50
deleted = until(lambda: isinstance(commit("DELRANGE", "k", "l"), int), 20, 0.5)
goes_on = deleted and until(lambda: isinstance(commit("PUT", "a", os.urandom(100000)), int), 20, 0.5)
for node in nodes:
    status = node.status()
    print(node.name, [status.get(name) for name in ("role", "state", "state_reason")])
    print("  a read:", str(node.call("READ", "a"))[:80])
finish(goes_on, f"the delete was taken: {deleted}; puts go on: {goes_on}")
