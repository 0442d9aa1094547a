"""A primary's folder is renamed aside, and it takes a commit on a copy in its place, where only /var/tmp
takes its note. systemd-tmpfiles and `find` then clear that of old files, and the original is renamed back.
It must not serve without that commit. CONTROL=1 cleans nothing.
"""
import os
import shutil
import time
from pathlib import Path

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import TMP, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
os.mkdir(folder := "/srv/site")
primary = Node("primary", folder).init().primary()
put(primary, "k", "old")
primary.stop()
os.rename(folder, "/srv/kept")
shutil.copytree("/srv/kept", folder)
sh("chattr", "+i", "/srv")
code, said = primary.tool("restore", "--patience", "1s")
assert code == 0, said
(stray := Path("/var/tmp/stray")).touch()
read(primary.start(), "k", 60)
put(primary, "k", "acknowledged")
primary.stop()
sh("chattr", "-i", "/srv")
shutil.rmtree(folder)
os.rename("/srv/kept", folder)
if not CONTROL:
    # The usual rule, with a second for its 30 days.
    Path(rule := f"{TMP}/tmp.conf").write_text("q /var/tmp 1777 root root 1s\n")
    time.sleep(2)
    sh("systemd-tmpfiles", "--clean", rule)
    assert not stray.exists()
    sh("find", "/var/tmp", "-type", "f", "!", "-newermt", "1 second ago", "-delete")
sh("mount", "-t", "tmpfs", "none", "/dev/shm")  # all that it can see of a reboot
reply = read(primary.start(), "k", 4)
finish(not isinstance(reply, list), f"it reads {str(reply)[:90]}")
