"""A primary and a follower are moved by copying their directories, as the manual describes. The machine also
has a network mount whose server is gone, which neither node uses. `restore` must vouch for the primary, and
the follower must come back in step.

CONTROL=1 leaves the dead mount out.
"""
import ctypes
import os
import shutil

from faults import CONTROL, own_mounts, put, read

own_mounts()
from command_rig import background
from rig import TMP, Node, finish, until

os.makedirs(root := f"{TMP}/var/lib")
primary = Node("primary", root).init().primary()
follower = Node("follower", root).follower(primary.addr)
assert follower.reaches(put(primary, "k", "old"), 30)


def move(node):
    node.stop()
    for path in node.dir, node.state:
        shutil.copytree(path, f"{path}.new")
        shutil.rmtree(path)
        os.rename(f"{path}.new", path)


os.mkdir(dead := f"{TMP}/nfs")
if not CONTROL:
    # Nobody answers this FUSE mount, so each look into it waits, as on a hard NFS mount.
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
    assert ctypes.CDLL(None).mount(b"dead", dead.encode(), b"fuse", 0, options.encode()) == 0

wrong = []
move(follower)
version = put(primary, "k", "new")
if not follower.start(10).reaches(version, 10):
    wrong.append(f"the follower reads {read(follower, 'k', 0)}")
follower.kill()

move(primary)
restore = background("restore", "restore", primary.dir, "--state-dir", primary.state, "--patience", "1s")
if not until(lambda: restore.proc.poll() == 0, 15):
    wrong.append(f"restore has not ended after 15 s (exit {restore.proc.poll()})")
    print(open(f"/proc/{restore.proc.pid}/wchan").read())
    restore.kill()
elif not isinstance(reply := read(primary.start(10), "k", 10), list):
    wrong.append(f"the primary reads {reply}")
if not CONTROL:
    ctypes.CDLL(None).umount2(dead.encode(), 3)
finish(not wrong, "; ".join(wrong) or "both nodes went on from their copies")
