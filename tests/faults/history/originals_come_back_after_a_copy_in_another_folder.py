"""A primary's folder is renamed aside, and it takes a commit on a copy in a folder of another name. The
copy has the state directory or not. The original is renamed back, or started where it lies, after a reboot
and with an empty /var/tmp. It must not serve without that commit, and a plain `restore` must end its fence
for good.

CONTROL=1 leaves the original in place while the copy goes on, which is a trial, and it must serve.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
wrong = []
for how in "back", "no-state", "where-it-lies":
    os.mkdir(folder := f"/srv/{how}")
    primary = Node(how, folder).init().primary()
    put(primary, "k", "old")
    primary.stop()
    shutil.copytree(folder, f"{folder}.new")
    copy = Node(how, f"{folder}.new")
    if how == "no-state":
        shutil.rmtree(copy.state)
    if not CONTROL:
        os.rename(folder, f"{folder}.kept")
    code, said = copy.tool("restore", "--patience", "1s")
    assert code == 0, said
    read(copy.primary(), "k", 60)
    put(copy, "k", "acknowledged")
    copy.stop()
    if CONTROL:
        os.rename(folder, f"{folder}.kept")
    if how != "where-it-lies":
        os.rename(f"{folder}.kept", folder)
    for lost in "/dev/shm", "/var/tmp":
        sh("mount", "-t", "tmpfs", "none", lost)
    primary = Node(how, folder if os.path.exists(folder) else f"{folder}.kept")
    reply = read(primary.primary(), "k", 60 if CONTROL else 3)
    primary.stop()
    if isinstance(reply, list) != CONTROL:
        wrong.append(f"{how}: {reply}")
    assert primary.tool("restore", "--patience", "1s")[0] == 0
    sh("chown", "-R", os.getuid(), "/srv")
    assert isinstance(read(primary.start(), "k", 60), list)
    primary.stop()
    assert isinstance(read(copy.start(), "k", 60), list)
    copy.stop()
finish(not wrong, f"wrong replies: {wrong}")
