"""A follower is restored, and so leaves restore id 0. The primary is replaced by a promotion while the
follower's machine is rebuilt with empty disks. It must not show id 0 again. CONTROL=1 keeps its state
directory.
LOSS=witness instead deletes only the state directory, LOSS=both both directories, each with no promotion.
"""
import os
import shutil
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

loss = os.environ.get("LOSS")
p = Node("p").init().primary()
s = Node("s").follower(p.addr)
f = Node("f").follower(f"{p.addr},{s.addr}")
f.reaches(put(p, "k", 1), 20)
ids = [read(f, "k")[1]]
f.stop()
assert f.tool("restore")[0] == 0
ids.append(read(f.start(), "k")[1])
time.sleep(4)
if not loss:
    p.kill()
    assert promote(s)[0] == 0
f.stop()
if not loss:
    s.primary()
if loss != "witness":
    shutil.rmtree(f.dir)
if not CONTROL:
    shutil.rmtree(f.state)
ids.append(read(f.start(), "k", 20)[1])
finish(ids[2] != ids[0], f"restore ids in turn: {ids}")
