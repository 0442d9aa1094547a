"""A copy of a primary is restored, and leaves its notes on another disk, which then loses power. Every user
must still be able to read them, and they must still look too young for a cleaner. CONTROL=1 syncs first.
"""
import fcntl
import glob
import os
import shutil
import struct
import time

from faults import CONTROL, Disk, own_mounts, put, sh

own_mounts()
from rig import Node, finish

disk = Disk("disk")
sh("mount", "-t", "tmpfs", "none", "/srv")
os.mkdir("/srv/site")
primary = Node("primary", "/srv/site").init().primary()
put(primary, "k", "v")
primary.stop()
copy = Node("primary", shutil.copytree("/srv/site", "/srv/copy"))
sh("mount", "--bind", disk.root, "/var/tmp")
code, said = copy.tool("restore", "--patience", "1s")
assert code == 0, said
if CONTROL:
    sh("sync", "-f", disk.root)
root = os.open(disk.root, os.O_RDONLY)
fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, without flushing the journal
os.close(root)
sh("umount", "/var/tmp", disk.root)
sh("mount", "-o", "loop", disk.image, disk.root)
notes = {name: os.stat(name) for name in glob.glob(f"{disk.root}/.tidemark-*")}
assert notes
wrong = [name for name, note in notes.items() if not note.st_mode & 4 or note.st_mtime < time.time() + 86400]
finish(not wrong, f"of {len(notes)} notes, private or with the present date: {wrong}")
