"""A primary's directories are renamed aside, it takes commits on copies of them, and the originals are
renamed back while its follower is away. It must not serve without those commits. CONTROL=1 copies the
originals back.
"""
import os
import shutil
import time

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
assert f.reaches(put(p, "k", "old"), 20)
time.sleep(1)
p.stop()
for path in (p.dir, p.state):
    os.rename(path, path + ".kept")
    shutil.copytree(path + ".kept", path)
code, said = p.tool("restore", "--patience", "3s")
assert code == 0, said
read(p.start(), "k", 20)
last = put(p, "k", "acknowledged")
assert f.reaches(last, 20)
f.stop(), p.stop()
for path in (p.dir, p.state):
    shutil.rmtree(path)
    (shutil.copytree if CONTROL else os.rename)(path + ".kept", path)
alone = read(p.start(), "k", 4)
f.start()
p.stop()
code, said = p.tool("restore", "--patience", "3s")
assert code == 0, said
mended = read(p.start(), "k", 20)
finish(
    not isinstance(alone, list) and mended[2] == [b"acknowledged"],
    f"version {last} was acknowledged; alone it reads {str(alone)[:60]}, and with its follower {mended}",
)
