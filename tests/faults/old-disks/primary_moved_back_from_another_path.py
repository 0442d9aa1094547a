"""A primary's directories are copied to new names, as in a move to a larger disk, and the originals are
renamed aside. It takes commits on the copies. Then the originals are renamed back while its follower is away.
It must not serve without those commits. CONTROL=1 runs the copies under the old names.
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
originals = p.dir, p.state
p.dir, p.state = copies = [path + ("" if CONTROL else ".new") for path in originals]
for path, copy in zip(originals, copies):
    os.rename(path, path + ".kept")
    shutil.copytree(path + ".kept", copy)
code, said = p.tool("restore", "--patience", "3s")
assert code == 0, said
read(p.start(), "k", 20)
last = put(p, "k", "acknowledged")
assert f.reaches(last, 20)
f.stop(), p.stop()
p.dir, p.state = originals
for path, copy in zip(originals, copies):
    shutil.rmtree(copy)
    os.rename(path + ".kept", path)
alone = read(p.start(), "k", 4)
finish(not isinstance(alone, list), f"version {last} was acknowledged; then it reads {str(alone)[:60]}")
