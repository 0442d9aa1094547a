"""Two services each have a database of their own, in folders side by side. Each sees its folder at the same
path, as with systemd's BindPaths=. One primary is moved by a copy, and vouched for. Nothing may be written
into the other's state directory, and it must serve after a plain restart.

CONTROL=1 keeps the other's folder one level deeper.
"""
import os
import shutil
from pathlib import Path

from faults import CONTROL, put, read
from rig import BIN, TMP, Node, finish

os.mkdir(seen := f"{TMP}/tidemark")


def service(name, folder):
    os.makedirs(folder)
    node = Node(name)
    node.dir, node.state = f"{seen}/data", f"{seen}/state"
    node.program = ["unshare", "-m", "sh", "-c", f'mount --bind {folder} {seen} && exec "$@"', "sh", BIN]
    assert node.tool("init")[0] == 0
    put(node.primary(), "k", name)
    return node


north, south = f"{TMP}/north", f"{TMP}/deeper/south" if CONTROL else f"{TMP}/south"
moved, other = service("north", north), service("south", south)
moved.stop()
shutil.copytree(north, f"{north}.new")
shutil.rmtree(north)
os.rename(f"{north}.new", north)
code, said = moved.tool("restore", "--patience", "1s")
assert code == 0, said

left = len(list(Path(south).rglob("*.copies")))
other.stop()
reply = read(other.start(), "k", 10)
finish(isinstance(reply, list) and not left, f"the other got {left} count, and then reads {reply}")
