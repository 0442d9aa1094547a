"""A value rots on the primary while its follower is away, after the log has let go of it. The follower must
still get later commits to other keys, with no operator. CONTROL=1 lets the follower have the value first.
"""
import os

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(put(p, "other", "old"), 20)
if not CONTROL:
    f.stop()
scan = os.urandom(50_000)
put(p, "scan", scan)
for _ in range(40):
    last = put(p, "filler", os.urandom(1 << 20))
if CONTROL:
    assert f.reaches(last, 30)
    f.stop()
p.stop()
with open(f"{p.dir}/data", "r+b") as data:
    data.seek(data.read().rindex(scan[20_000:20_100]))
    data.write(bytes(200))
read(p.start(), "other")
f.start().reaches(put(p, "other", "new"), 15)
reply = read(f, "other")
finish(reply[2] == [b"new"], f"the follower reads {reply}, and says: {f.status()['state_reason']}")
