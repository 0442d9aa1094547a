"""A large value grows while the follower is away, and then rots on the primary. The log has only the
suffixes, and the follower only the start, so the primary must put the two together.
CONTROL=1 leaves out the rot.
"""
import os

from faults import CONTROL, put, read
from rig import Node, finish, until

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
put(p, "filler", os.urandom(4 << 20))
start, suffixes = os.urandom(50_000), [os.urandom(3000) for _ in range(5)]
assert f.reaches(put(p, "log", start), 20)
f.stop()
for suffix in suffixes:
    p.call("APPEND", "log", suffix)
p.stop()
if not CONTROL:
    with open(f"{p.dir}/data", "r+b") as data:
        data.seek(data.read().rindex(start[20_000:20_100]))
        data.write(bytes(200))
read(p.start(), "other")
f.start()
assert f.reaches(put(p, "other", "new"), 30)
whole = [start + b"".join(suffixes)]
finish(until(lambda: read(p, "log")[2] == read(f, "log")[2] == whole, 30), "both must have the whole value")
