"""A primary is killed on a file system with no times of birth, file handles or extended attributes, for which
ramfs stands in. Its files are given another owner and back. Nothing was copied, so it must serve.
CONTROL=1 leaves out the chown.
"""
import os
import time

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import TMP, Node, finish

os.mkdir(root := f"{TMP}/disk")
sh("mount", "-t", "ramfs", "none", root)
primary = Node("primary")
primary.state = f"{root}/state"
put(primary.init().primary(), "cargo", "aboard")
primary.kill()
time.sleep(1.5)
for owner in [] if CONTROL else [1234, os.getuid()]:
    sh("chown", "-R", owner, root, primary.dir)
reply = read(primary.start(), "cargo")
primary.kill(), sh("umount", root)
finish(isinstance(reply, list), f"it answers {reply}")
