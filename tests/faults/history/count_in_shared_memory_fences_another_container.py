"""Two containers share the machine's /dev/shm, as with --ipc=host. Each has a database of its own on volumes
at the same paths, in a read-only folder. One primary is moved by a copy, and vouched for. The other is then
only restarted, and must serve.

CONTROL=1 gives each container a /dev/shm of its own.
"""
import os
import shutil

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import BIN, TMP, Node, finish

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
for name in "data", "state":
    os.makedirs(f"{TMP}/image/{name}")


def container(name):
    node = Node(name)
    node.dir, node.state = f"{TMP}/image/data", f"{TMP}/image/state"
    steps = [f"mount --bind -o ro {TMP}/image {TMP}/image"]
    for volume in "data", "state", *["shm"] * bool(CONTROL):
        os.makedirs(source := f"{TMP}/volumes/{name}/{volume}")
        steps.append(f"mount --bind {source} " + ("/dev/shm" if volume == "shm" else f"{TMP}/image/{volume}"))
    node.program = ["unshare", "-m", "sh", "-c", " && ".join([*steps, 'exec "$@"']), "sh", BIN]
    assert node.tool("init")[0] == 0
    put(node.primary(), "k", name)
    return node


moved, other = container("moved"), container("other")
moved.stop()
shutil.copytree(f"{TMP}/volumes/moved", f"{TMP}/copy", symlinks=True)
shutil.rmtree(f"{TMP}/volumes/moved")
os.rename(f"{TMP}/copy", f"{TMP}/volumes/moved")
code, said = moved.tool("restore", "--patience", "1s")
assert code == 0, said
assert isinstance(read(moved.start(), "k", 20), list)

other.stop()
reply = read(other.start(), "k", 10)
finish(isinstance(reply, list), f"after a plain restart, the other primary reads {reply}")
