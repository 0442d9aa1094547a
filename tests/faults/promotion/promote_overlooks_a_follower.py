"""A standby is cut off from the primary. A new follower joins and gets 100 commits, and the primary dies.
Without --force, promote must refuse or keep those commits. CONTROL=1 lets the follower join before the cut.
STANDBY=stopped needs no partition: the standby is merely stopped meanwhile.
"""
import os
import time

from faults import CONTROL, Link, promote, put, read
from rig import Node, finish

p = Node("p").init().primary()
link, s = Link(p), Node("s")
to_s = Link(s)
s.follower(link.addr, "--advertise", to_s.addr)
assert s.reaches(put(p, "k", "old"), 20)
f = Node("f")
if CONTROL:
    f.follower(p.addr)
time.sleep(2)
if os.environ.get("STANDBY") == "stopped":
    s.stop()
else:
    link.cut = to_s.cut = True
if not CONTROL:
    f.follower(p.addr)
versions = [put(p, "k", "new") for _ in range(100)]
assert f.reaches(versions[-1], 20)
p.kill(), time.sleep(2)
code, out = promote(s)
print(out)
after = code == 0 and read(s.primary(), "k")
finish(
    code == 6 or after[2] == [b"new"],
    f"promote exited {code}; the new primary reads {after}, the running follower {read(f, 'k')}",
)
