"""A slice is defined after the last backup, carried by a rotation, and removed because its ship was sold. The
primary is restored from that backup, and the operator repeats the removal. After the next rotation and a
restart, the sold ship must still get nothing.

CONTROL=1 leaves out the second rotation.
"""
import os
import shutil

from command_rig import at, do, value
from faults import CONTROL
from rig import TMP, Node, finish
from ship_rig import follow, issue, new_ship, set_slice

ROOT = f"{TMP}/root.key"

p = Node("p").init().primary()
p.call("COMMIT", "PUT", "port/1", "cargo")
do("backup", at(p), f"{TMP}/backup")
set_slice(p, "aurora", "port/")
token = issue(p, "aurora", "aurora")
ship = follow(new_ship("ship"), p.addr, token)
do("key", "rotate", "--address", at(p), "--root-key-file", ROOT)
assert ship.reaches(p.call("COMMIT", "PUT", "port/1", "more cargo"), 30)
ship.stop()
do("slice", "remove", "aurora", "--address", at(p))
p.kill()

new = Node("new")
os.mkdir(new.dir)
shutil.copy(f"{p.dir}/primary.key", new.dir)
code, said = new.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
do("slice", "remove", "aurora", "--address", at(new.primary()))
do("token", "confirm", "--address", at(new))
if not CONTROL:
    do("key", "rotate", "--address", at(new), "--root-key-file", ROOT, "--force")
new.stop()
new.start()

version = new.call("COMMIT", "PUT", "port/2", "written after the removal")
follow(ship, new.addr, token).reaches(version, 15)
read = value(ship, "port/2")
listed = new.call("SLICE", "LIST").decode()
finish(
    not isinstance(read, bytes) and listed == "[]", f"the ship reads {read}, and the primary lists {listed}"
)
