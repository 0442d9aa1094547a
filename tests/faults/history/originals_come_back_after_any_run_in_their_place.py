"""A primary's folder is renamed aside, and it takes a commit on a copy. The original is renamed back, and the
machine reboots. It must not serve without that commit, and a plain `restore` must end its fence for good. The
copy has no state directory, or a read-only folder above it, or a passing /var/tmp.

CONTROL=1 renames the folder back before the copy has gone on, and it must serve.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import Node, finish

# No folder above this one takes a count.
sh("mount", "-t", "tmpfs", "none", root := "/srv")
sh("mount", "-t", "tmpfs", "none", "/var/tmp")
wrong = []
for how in "no-state", "read-only", "container":
    os.mkdir(folder := f"{root}/{how}")
    primary = Node(how, folder).init().primary()
    put(primary, "k", "old")
    primary.stop()
    os.rename(folder, f"{root}/kept")
    shutil.copytree(f"{root}/kept", folder)
    copy = Node(how, folder)
    if how == "no-state":
        shutil.rmtree(copy.state)
    if how == "read-only":
        sh("chattr", "+i", root)
    if not CONTROL:
        code, said = copy.tool("restore", "--patience", "1s")
        assert code == 0, said
        read(copy.primary(), "k", 60)
        put(copy, "k", "acknowledged")
        copy.stop()
    sh("chattr", "-i", root)
    shutil.rmtree(folder)
    os.rename(f"{root}/kept", folder)
    for lost in "/dev/shm", *["/var/tmp"] * (how == "container"):
        sh("mount", "-t", "tmpfs", "none", lost)
    reply = read(primary.start(), "k", 60 if CONTROL else 3)
    primary.stop()
    if isinstance(reply, list) != bool(CONTROL):
        wrong.append(f"{how}: {reply}")
    assert primary.tool("restore", "--patience", "1s")[0] == 0
    assert isinstance(read(primary.start(), "k", 60), list)
    primary.stop()
finish(not wrong, f"wrong replies: {wrong}")
