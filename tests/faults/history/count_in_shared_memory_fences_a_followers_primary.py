"""A primary and its follower run in containers that share the machine's /dev/shm, as with --ipc=host. Each
has volumes of its own at the same paths, in a read-only folder. The follower is moved by a copy. The primary
is then only restarted, and must serve.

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
    return node


primary = container("primary")
assert primary.tool("init")[0] == 0
shutil.copy(f"{TMP}/volumes/primary/data/join.token", TMP)
version = put(primary.primary(), "k", "old")
follower = container("follower").follower(primary.addr)
assert follower.reaches(version, 20)

follower.stop()
shutil.copytree(f"{TMP}/volumes/follower", f"{TMP}/copy", symlinks=True)
shutil.rmtree(f"{TMP}/volumes/follower")
os.rename(f"{TMP}/copy", f"{TMP}/volumes/follower")
assert follower.start().reaches(put(primary, "k", "new"), 20)

primary.stop()
reply = read(primary.start(), "k", 15)
finish(isinstance(reply, list), f"after a plain restart, the primary reads {reply}")
