"""A running primary's directories are copied just before its last commit and a kill, and are then
written back over the same files. It must not serve without that commit, nor give its version out again.
CONTROL=1 runs chown instead, after which it must serve.
"""
import os
import time

from faults import CONTROL, put, read, sh
from rig import TMP, Node, finish

p = Node("p").init().primary()
put(p, "k", "old")
time.sleep(1.2)


def seals():
    return sorted(name for name in os.listdir(p.state) if name.endswith(".seal"))


os.mkdir(f"{TMP}/backup")
sh("cp", "-a", p.dir, p.state, f"{TMP}/backup")
copied_under = seals()
last = put(p, "k", "acknowledged")
p.kill()
print("the seal is the same:", seals() == copied_under)
if CONTROL:
    sh("chown", "-R", os.getuid(), p.dir, p.state)
else:
    sh("cp", "-a", f"{TMP}/backup/.", TMP)
reply = read(p.start(), "k", 4)
whole = isinstance(reply, list) and reply[2] == [b"acknowledged"]
fenced = not CONTROL and str(reply).startswith("FENCED")
finish(whole or fenced, f"version {last} was acknowledged, and it reads {str(reply)[:90]}")
