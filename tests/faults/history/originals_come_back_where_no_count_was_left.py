"""A primary's directories are renamed aside, and it takes a commit on copies of them, in a folder that it
cannot write. The originals are renamed back. It must not serve without that commit. CONTROL=1 lets it write
there.
"""
import os
import shutil

from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

disk = Disk("disk")
primary = Node("primary", disk.root).init().primary()
put(primary, "k", "old")
primary.stop()
for path in primary.dir, primary.state:
    os.rename(path, path + ".kept")
    shutil.copytree(path + ".kept", path)
sh("chattr", "-i" if CONTROL else "+i", disk.root)
code, said = primary.tool("restore", "--patience", "1s")
assert code == 0, said
read(primary.start(), "k", 60)
put(primary, "k", "acknowledged")
primary.stop()
sh("chattr", "-i", disk.root)
for path in primary.dir, primary.state:
    shutil.rmtree(path)
    os.rename(path + ".kept", path)
reply = read(primary.start(), "k", 5 if CONTROL else 60)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
