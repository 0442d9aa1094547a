"""The primary is killed, a follower is promoted without --force, and the old primary is restarted (as its
unit would) before the new one starts. With --sync-followers 1 and its other follower beside it, it must not
acknowledge commits that are then abandoned. CONTROL=1 starts the new primary first.
"""
import time

from faults import CONTROL, promote, put, read
from rig import Err, Node, finish

p = Node("p").init().primary("--sync-followers", 1)
s = Node("s").follower(p.addr)
f = Node("f").follower(f"{p.addr},{s.addr}")
v = put(p, "k", "old")
assert s.reaches(v, 20) and f.reaches(v, 20)
time.sleep(2), p.kill()
code, out = promote(s)
assert code == 0, out
if CONTROL:
    s.primary()
read(p.start(), "k", 3)
acked = [r for i in range(20) if isinstance(r := p.call("COMMIT", "PUT", "k", i, timeout=3), int)]
if not CONTROL:
    s.primary()
lost = [v for v in acked if isinstance(s.call("WAITVERSION", v, 0), Err)]
finish(
    not lost,
    (
        f"promote exited 0; the old primary then acknowledged {len(acked)} commits, of which {len(lost)} are"
        " abandoned"
    ),
)
