"""A follower's data and state are put back by a copy that rewrites only the files that differ, in place, and
keeps no times. With no link it must not serve an older version under its old restore id. CONTROL=1 rewrites
the equal files too.
"""
import filecmp
import os
import shutil
import time

from faults import CONTROL, Link, copy_out, put, read
from rig import TMP, Node, finish

p = Node("p").init().primary()
link = Link(p)
f = Node("f").follower(link.addr)
f.reaches(put(p, "k", "old"), 20)
time.sleep(1)
f.stop()
put_data_back = copy_out(f.dir)
backup = shutil.copytree(f.state, f"{TMP}/state.backup")
f.start()
for i in range(100):
    last = put(p, "k", "new")
f.reaches(last, 20)
before = read(f, "k")
f.stop()
put_data_back()
for name in os.listdir(backup):
    if CONTROL or not filecmp.cmpfiles(backup, f.state, [name], shallow=False)[0]:
        shutil.copyfile(f"{backup}/{name}", f"{f.state}/{name}")
link.cut = True
after = read(f.start(), "k", 4)
finish(
    not isinstance(after, list) or after[1] != before[1] or after[0] >= before[0],
    f"read {before}, then {after}",
)
