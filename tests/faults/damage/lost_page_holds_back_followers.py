"""A value rots on the primary while its follower is away, after the log has let go of it. No node has it, so
the follower must wait, serve what it has and say why, and go on once that one key is given up.
CONTROL=1 lets the follower have the value first.
"""
import os

from faults import CONTROL, put, read, sh
from rig import BIN, Node, finish, until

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
f.start()
last = put(p, "other", "new")
if not CONTROL:
    assert until(lambda: all("give-up" in node.status()["state_reason"] for node in (p, f)), 30)
    assert read(f, "other")[2] == [b"old"] and p.call("READ", "scan").startswith("CORRUPT")
    sh(BIN, "give-up", f"127.0.0.1:{p.port}", *[page[0].decode() for page in p.call("DAMAGE")])
assert f.reaches(last, 30) and read(f, "filler")[2] == read(p, "filler")[2] != [None]
reply = read(f, "other")
finish(reply[2] == [b"new"], f"the follower reads {reply}, and says: {f.status()['state_reason']}")
