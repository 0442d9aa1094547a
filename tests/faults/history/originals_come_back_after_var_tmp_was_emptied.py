"""A primary's folder is renamed aside, and it takes a commit on a copy in its place, where only /var/tmp
takes its note. That is emptied, and the original is renamed back. It must not serve without that commit,
since the copy could have written its user's home. CONTROL=1 keeps /var/tmp.
"""
# Known issue: originals-back
import os
import shutil

from faults import CONTROL, own_mounts, put, read, refuses_to_go_below, sh, version_and_epoch

own_mounts()
from rig import TMP, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.environ["HOME"] = TMP
os.mkdir(folder := "/srv/site")
primary = Node("primary", folder).init().primary()
put(primary, "k", "old")
primary.stop()
os.rename(folder, "/srv/kept")
shutil.copytree("/srv/kept", folder)
sh("chattr", "+i", "/srv")
code, said = primary.tool("restore", "--patience", "1s")
assert code == 0, said
read(primary.start(), "k", 60)
put(primary, "k", "acknowledged")
least = version_and_epoch(primary, "k")
primary.stop()
sh("chattr", "-i", "/srv")
shutil.rmtree(folder)
os.rename("/srv/kept", folder)
for lost in "/dev/shm", *["/var/tmp"] * (not CONTROL):
    sh("mount", "-t", "tmpfs", "none", lost)
reply = read(primary.start(), "k", 4 if CONTROL else 30)
assert refuses_to_go_below(primary, least, "k")
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
