"""A stopped follower's state directory is given the owner that it has already, as a container's entry point
does at each start. Nothing was restored, so its restore id must stay. CONTROL=1 leaves out the chown.
"""
import os
import subprocess

from faults import CONTROL, put, read
from rig import Node, finish

p = Node("p").init().primary()
f = Node("f").follower(p.addr)
f.reaches(put(p, "k", "v"), 20)
before = read(f, "k")
f.stop()
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), f.state], check=True)
after = read(f.start(), "k", 6)
finish(after == before, f"read {before}, then {after}")
