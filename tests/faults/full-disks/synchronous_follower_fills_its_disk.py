"""The data outgrows the disk of a pair's standby, and is then deleted.

No commit may be acknowledged that the standby lacks, and the delete must get both nodes going again.
CONTROL=1 stops the growth before the disk is full.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import os

from group_rig import Pair
from rig import TMP, Err, Node, finish, until

p, f = Node("p").init(), Node("f", Disk("f", 40).root)
f.state = f"{TMP}/f.state"
pair = Pair(nodes=[p, f])
assert isinstance(acknowledged := p.call("COMMIT", "PUT", "cargo", "0"), int)

for batch in range(50 if CONTROL else 500):
    puts = [word for n in range(200) for word in ("PUT", f"k{batch:05}{n:05}", os.urandom(1000))]
    if isinstance(reply := p.call("COMMIT", *puts, timeout=10), Err):
        break
    acknowledged = reply
assert CONTROL or reply.startswith("NOSPACE"), reply
f.kill()
holds = f.start().reaches(acknowledged, 20)

assert pair.whole()
deleted = p.call("COMMIT", "DELRANGE", "k", "l", timeout=60)
after = p.call("COMMIT", "PUT", "cargo", "1")
finish(
    holds and isinstance(deleted, int) and isinstance(after, int) and until(lambda: f.reaches(after, 1), 5),
    f"the standby held what was acknowledged: {bool(holds)}; the delete got {deleted}, and a put {after}",
)
