"""A primary's folder is renamed aside, a backup is restored in its place, and that takes a commit. The
original is renamed back. It must not serve without that commit. CONTROL=1 runs a copy of the data in place
of the backup.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.mkdir(folder := "/srv/site")
primary = Node("primary", folder).init().primary()
put(primary, "k", "old")
sh(BIN, "backup", f"127.0.0.1:{primary.port}", backup := f"{TMP}/backup")
primary.stop()
os.rename(folder, "/srv/kept")
if CONTROL:
    shutil.copytree("/srv/kept/primary", primary.dir)
else:
    os.makedirs(primary.dir)
    shutil.copy(f"{TMP}/primary.key", primary.dir)
code, said = primary.tool("restore", "--patience", "1s", *([] if CONTROL else ["--from", backup, "--force"]))
assert code == 0, said
read(primary.start(), "k", 60)
put(primary, "k", "acknowledged")
primary.stop()
shutil.rmtree(folder)
os.rename("/srv/kept", folder)
reply = read(primary.start(), "k", 5)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
