"""A primary takes a commit on copies of its directories, in a folder that it cannot write. The originals are
renamed back from another folder, after a reboot. It must not serve without that commit. CONTROL=1 makes no
copies, and it must serve.
"""
from faults import Disk, own_mounts

own_mounts()
from originals import comes_back, far_away
from rig import Node, finish

root = Disk("disk").root
primary = Node("primary", root).init().primary()
wrong = comes_back(primary, far_away(primary, root), root)
finish(not wrong, f"wrong reply: {wrong}")
