"""A primary's folder is renamed aside, and it takes a commit on a copy in a folder of another name. The
machine's clock is set back by an hour, and the original is renamed back. It must not serve without that
commit. No test may set the clock, so debugfs gives the folder the time that the rename would have.
CONTROL=1 does not.
"""
# Known issue: originals-back
import os
import shutil
import time

from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

disk = Disk("disk")
os.mkdir(folder := f"{disk.root}/site")
primary = Node("primary", folder).init().primary()
put(primary, "k", "old")
primary.stop()
os.rename(folder, f"{folder}.kept")
copy = Node("primary", shutil.copytree(f"{folder}.kept", f"{folder}.new"))
code, said = copy.tool("restore", "--patience", "1s")
assert code == 0, said
read(copy.primary(), "k", 60)
put(copy, "k", "acknowledged")
copy.stop()
os.rename(f"{folder}.kept", folder)
sh("umount", disk.root)
if not CONTROL:
    sh("debugfs", "-wR", f"set_inode_field site ctime @{int(time.time()) - 3600}", disk.image)
sh("mount", "-o", "loop", disk.image, disk.root)
reply = read(primary.start(), "k", 4 if CONTROL else 30)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
