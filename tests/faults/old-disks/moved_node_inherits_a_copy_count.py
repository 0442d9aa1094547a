"""A primary once went on from copied directories. Later its follower is promoted, and that one's directories
are renamed into its place. It must serve there, after a restart too. CONTROL=1 leaves out the earlier copy.
"""
import os
import shutil

from faults import CONTROL, copy_out, promote, put, read
from rig import Node, finish

p = Node("p").init().primary()
heir, ship = Node("heir").follower(p.addr), Node("ship").follower(p.addr)
version = put(p, "k", "1")
assert heir.reaches(version, 20) and ship.reaches(version, 20)
p.stop()
if not CONTROL:
    copy_out(p.dir, p.state)()
    assert p.tool("restore", "--patience", "3s")[0] == 0
read(p.start(), "k", 20)
version = put(p, "k", "2")
assert heir.reaches(version, 20) and ship.reaches(version, 20)
p.stop()
promoted = promote(heir)
assert promoted[0] == 0, promoted
for place, path in ((p.dir, heir.dir), (p.state, heir.state)):
    shutil.rmtree(place)
    os.rename(path, place)
read(p.start(), "k")
assert p.call("TOKEN", "CONFIRM") == b"OK"
assert ship.reaches(put(p, "k", "3"), 20)
ship.stop(), p.stop()
reply = read(p.start(), "k", 8)
finish(isinstance(reply, list), f"after a plain restart, with its ship at sea, it reads {reply}")
