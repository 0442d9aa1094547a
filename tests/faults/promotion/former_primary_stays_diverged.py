"""A primary is killed, and a copy of its machine from a little earlier is started in its place. The killed
one comes back as a follower. It must come in step, or the other be fenced for the commits that it lacks.
CONTROL=1 stops the first one cleanly.
"""
import os
import shutil
from pathlib import Path

from faults import CONTROL, copy_out, put, read
from harness.witness import roll_back
from rig import TMP, Node, finish, free_port, until

p = Node("p").init().primary()
put(p, "k", "common"), p.stop()
put_back = copy_out(p.dir)
witnesses = {path: path.read_bytes() for path in Path(p.state).glob("*.witness")}
read(p.start(), "k")
lost = put(p, "k", "first")
p.stop() if CONTROL else p.kill()
old = Node("old")
os.rename(p.dir, old.dir), shutil.copytree(p.state, old.state), os.remove(f"{old.dir}/primary.key")
old.follower(f"127.0.0.1:{free_port()}").stop()  # its witness follows the move
os.mkdir(p.dir), put_back()
for path, content in witnesses.items():
    roll_back(path, content)  # a copied witness would be noticed
for count in Path(TMP).glob(".tidemark-*.copies"):
    count.unlink()  # the other machine left it, and no snapshot of this one has it
read(p.start(), "k")
for i in range(5):
    put(p, "k", "second")
old.follower(p.addr)
right = until(lambda: old.status().get("state") == "in_step" or p.status().get("state") == "fenced", 25)
finish(
    right,
    (
        f"the former primary is {old.status().get('state')}, and the other, which lacks its version {lost},"
        f" is {p.status().get('state')}"
    ),
)
