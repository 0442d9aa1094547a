"""A primary's folder is renamed aside, and it takes a commit on a copy in its place. The copy is removed, and
the original is started where it now lies. It must not serve without that commit. CONTROL=1 renames it back
first.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.mkdir(folder := "/srv/site")
primary = Node("primary", folder).init().primary()
put(primary, "k", "old")
primary.stop()
os.rename(folder, kept := "/srv/kept")
shutil.copytree(kept, folder)
code, said = primary.tool("restore", "--patience", "1s")
assert code == 0, said
read(primary.start(), "k", 60)
put(primary, "k", "acknowledged")
primary.stop()
shutil.rmtree(folder)
if CONTROL:
    os.rename(kept, folder)
reply = read(Node("primary", folder if CONTROL else kept).primary(), "k", 5)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
