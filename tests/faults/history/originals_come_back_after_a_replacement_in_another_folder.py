"""A primary's folder is renamed aside, and a replacement in a folder of another name takes a commit
meanwhile. The original is renamed back. It must not serve without that commit. The replacement is a copy
that was restored just before the rename, or comes from `tidemark backup`. CONTROL=1 restores a copy after
the rename.
"""
# Known issue: originals-back
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish

for place in "/srv", "/var/tmp":
    sh("mount", "-t", "tmpfs", "none", place)
wrong = []
for how in "restored-first", "from-a-backup":
    os.mkdir(folder := f"/srv/{how}")
    primary, copy = Node(how, folder).init().primary(), Node(how, f"{folder}.new")
    put(primary, "k", "old")
    sh(BIN, "backup", f"127.0.0.1:{primary.port}", backup := f"{TMP}/{how}.backup")
    primary.stop()
    options = []
    if how == "from-a-backup" and not CONTROL:
        os.makedirs(copy.dir)
        shutil.copy(f"{TMP}/primary.key", copy.dir)
        options = ["--from", backup, "--force"]
    else:
        shutil.copytree(folder, f"{folder}.new")
    if CONTROL or how != "restored-first":
        os.rename(folder, f"{folder}.kept")
    code, said = copy.tool("restore", "--patience", "1s", *options)
    assert code == 0, said
    if os.path.exists(folder):
        os.rename(folder, f"{folder}.kept")
    read(copy.primary(), "k", 60)
    put(copy, "k", "acknowledged")
    copy.stop()
    os.rename(f"{folder}.kept", folder)
    if isinstance(reply := read(primary.start(), "k", 3), list):
        wrong.append(f"{how}: {reply}")
    primary.stop()
finish(not wrong, f"wrong replies: {wrong}")
