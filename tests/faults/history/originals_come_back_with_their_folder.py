"""A primary takes a commit on copies of its directories, and the originals are renamed back. It must not
serve without that commit: after a reboot, if their folder was renamed too or is read-only, and before one,
wherever they were kept. A backup nearby must be left as it is. CONTROL=1 makes no copies, and it must serve.
"""
import os

from faults import Disk, own_mounts

own_mounts()
from originals import comes_back, far_away
from rig import TMP, Node, finish

wrong = {}
os.mkdir(folder := f"{TMP}/folder")
wrong["with their folder"] = comes_back(Node("along", folder).init().primary(), {folder: f"{folder}.kept"})
root = Disk("disk").root
near = Node("near", root).init().primary()
wrong["from nearby"] = comes_back(near, {path: f"{path}.kept" for path in (near.dir, near.state)}, root)
far = Node("far", root).init().primary()
wrong["from far away"] = comes_back(far, far_away(far, root), root, reboots=False)
finish(not any(wrong.values()), f"wrong replies: {wrong}")
