"""A primary's directories are renamed aside, and it takes a commit on copies of them, in a folder that it
cannot write. The data's copy has another name. The originals are renamed back, with no reboot. It must not
serve without that commit.

CONTROL=1 gives the copy the old name. WRITABLE=1 lets it write the folder.
"""
import os
import shutil

from faults import CONTROL, Disk, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
disk = Disk("disk")
primary = Node("primary", disk.root).init().primary()
put(primary, "k", "old")
primary.stop()
originals = primary.dir, primary.state
primary.dir += "" if CONTROL else "-new"
copies = primary.dir, primary.state
for original, copy in zip(originals, copies):
    os.rename(original, original + ".kept")
    shutil.copytree(original + ".kept", copy)
sh("chattr", "-i" if os.environ.get("WRITABLE") else "+i", disk.root)
code, said = primary.tool("restore", "--patience", "1s")
assert code == 0, said
read(primary.start(), "k", 30)
put(primary, "k", "acknowledged")
primary.stop()
sh("chattr", "-i", disk.root)
for original, copy in zip(originals, copies):
    shutil.rmtree(copy)
    os.rename(original + ".kept", original)
primary.dir = originals[0]
reply = read(primary.start(), "k", 15)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
