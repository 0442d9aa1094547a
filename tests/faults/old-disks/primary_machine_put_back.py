"""A primary's data and state directories are both copied back from a backup while its follower is away. It
must not serve without acknowledged commits, nor give their versions to others. CONTROL=1 puts back the data
alone.
"""
import time

from faults import CONTROL, copy_out, put, read
from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
f.reaches(put(p, "k", "old"), 20)
time.sleep(1)
put_back = copy_out(p.dir) if CONTROL else copy_out(p.dir, p.state)
versions = [put(p, "k", "first") for _ in range(100)]
f.reaches(versions[-1], 20)
f.stop(), p.stop()
put_back()
read(p.start(), "k", 4)
again = [p.call("COMMIT", "PUT", "k", "second") for _ in range(100)]
reused = set(again) & set(versions)
shown = p.call("READ", "k")
finish(
    not reused,
    (
        f"{len(reused)} of 100 versions given twice; the primary reads {shown}, the follower"
        f" {read(f.start(), 'k', 2)}"
    ),
)
