"""A move to a new machine is rehearsed there with this release, on a copy that is then erased. The true move
is made with 0.5.0, by the manual. Its later upgrade is a plain restart, and it must serve. CONTROL=1
rehearses with 0.5.0.
"""
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from previous import PREVIOUS
from rig import BIN, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
source, moved = Node("primary"), Node("primary", "/srv/site")
source.program = [PREVIOUS]
put(source.init().primary(), "k", "v")
source.stop()
for program in PREVIOUS if CONTROL else BIN, PREVIOUS:
    shutil.rmtree("/srv/site", ignore_errors=True)
    shutil.copytree(source.dir, moved.dir)
    moved.program = [program]
    code, said = moved.tool("restore", "--patience", "1s")
    assert code == 0, said
    assert isinstance(read(moved.primary(), "k", 60), list)
    put(moved, "k", "latest")
    moved.stop()
moved.program = []
reply = read(moved.start(), "k", 60 if CONTROL else 10)
finish(isinstance(reply, list), f"after the upgrade it reads {str(reply)[:150]}")
