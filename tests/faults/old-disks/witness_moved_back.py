"""A follower's directories are renamed aside, it runs on copies of them, and the originals are renamed back,
as when an upgrade is undone. With no link it must not serve under a restore id that it has left behind.
CONTROL=1 copies the originals back.
"""
import os
import shutil

from faults import CONTROL, Link, put, read
from rig import Node, finish

p = Node("p").init().primary()
link = Link(p)
f = Node("f").follower(link.addr)
f.reaches(put(p, "k", "old"), 20)
first = read(f, "k")
f.stop()
for path in (f.dir, f.state):
    os.rename(path, path + ".kept")
    shutil.copytree(path + ".kept", path)
f.start()
assert f.reaches(put(p, "k", "new"), 10)
before = read(f, "k")
f.stop()
for path in (f.dir, f.state):
    shutil.rmtree(path)
    (shutil.copytree if CONTROL else os.rename)(path + ".kept", path)
link.cut = True
after = read(f.start(), "k", 4)
finish(
    not isinstance(after, list) or after[1] not in (first[1], before[1]),
    f"read {first}, then {before}, then {after}",
)
