"""Three members have equal disks, which a client that retries fills. After a rest, the standby that is ahead
is lost. The other two must still take the delete that frees the disks. It fails in about one run of four.
CONTROL=1 stops before the disks are full.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import random
import time

from group_rig import Group
from rig import TMP, Node, finish, until

nodes = [Node(name, Disk(name, 40).root) for name in ("m1", "m2", "m3")]
for node in nodes:
    node.state = f"{TMP}/{node.name}.state"
group = Group(1, founder=nodes[0].init())
for node in nodes[1:]:
    group.enlist(node)
assert group.whole()
draw = random.Random(1)


def primary():
    return until(lambda: next((m for m in nodes if m.call("ROLE", timeout=2)[0] == b"master"), None), 10)


end = time.time() + 15
for _ in range(40 if CONTROL else 4000):
    first = draw.randrange(200_000)
    puts = [word for n in range(first, first + 130) for word in ("PUT", f"k{n:09}", draw.randbytes(1500))]
    if time.time() < end and str(primary().call("COMMIT", *puts)).startswith("NOSPACE"):
        time.sleep(0.2)
time.sleep(15)
group.describe()
p = primary()
max((node for node in nodes if node is not p), key=lambda node: node.status()["version"]).kill()
deleted = until(lambda: isinstance(p.call("COMMIT", "DELRANGE", "k", "l"), int), 20, 1)
group.describe()
finish(deleted, f"with two of three members up, the delete was {'taken' if deleted else 'refused for 20 s'}")
