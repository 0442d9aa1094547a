"""A primary crashes after appending to a stored value, which rots before the restart. The log has only the
suffix, so the start of the value must come from the follower.
CONTROL=1 leaves out the rot.
"""
import os

from faults import CONTROL, put, read
from rig import Node, finish, until

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
start = os.urandom(50_000)
assert f.reaches(put(p, "log", start), 20)
f.stop()
p.stop()
read(p.start(), "other")
p.call("APPEND", "log", "suffix")
last = put(p, "other", "new")
p.kill()
if not CONTROL:
    with open(f"{p.dir}/data", "r+b") as data:
        data.seek(data.read().rindex(start[20_000:20_100]))
        data.write(bytes(200))
p.start()
f.start()
assert f.reaches(last, 30), p.status()["state_reason"]
whole = [start + b"suffix"]
finish(until(lambda: read(p, "log")[2] == read(f, "log")[2] == whole, 30), "both must have the whole value")
