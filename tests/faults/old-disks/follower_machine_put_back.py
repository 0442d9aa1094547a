"""A follower's data and state directories are both copied back from a backup, and it starts with no link. It
must not serve an older version under its old restore id. CONTROL=1 puts back the data directory alone.
"""
import time

from faults import CONTROL, Link, copy_out, put, read
from rig import Node, finish

p = Node("p").init().primary()
link = Link(p)
f = Node("f").follower(link.addr)
f.reaches(put(p, "k", "old"), 20)
time.sleep(1)
put_back = copy_out(f.dir) if CONTROL else copy_out(f.dir, f.state)
for i in range(100):
    last = put(p, "k", "new")
f.reaches(last, 20)
before = read(f, "k")
f.stop()
put_back()
link.cut = True
after = read(f.start(), "k", 4)
finish(
    not isinstance(after, list) or after[1] != before[1] or after[0] >= before[0],
    f"read {before}, then {after}",
)
