"""A slice is defined after the last backup, and later removed because its ship was sold. The primary is lost,
and restored from that backup on a new machine. As operations.md says, the operator repeats both commands, and
runs `token confirm`. The sold ship must then get nothing.

CONTROL=1 takes the backup after the slice was defined.
"""
import os
import shutil

from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Node, finish

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "port/1", "cargo")
if CONTROL:
    set_slice(p, "aurora", "port/")
assert run("backup", at(p), f"{TMP}/backup")[0] == 0
set_slice(p, "aurora", "port/")
token = issue(p, "aurora", "aurora")
ship = follow(new_ship("ship"), p.addr, token)
assert ship.reaches(version, 30)
ship.stop()
assert run("slice", "remove", "aurora", "--address", at(p))[0] == 0
p.kill()

new = Node("new")
os.mkdir(new.dir)
shutil.copy(f"{TMP}/primary.key", new.dir)
code, said = new.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
# Both commands since the backup, in order.
set_slice(new.primary(), "aurora", "port/")
code, said = run("slice", "remove", "aurora", "--address", at(new))
assert code == 0, said
assert run("token", "confirm", "--address", at(new))[0] == 0
assert new.call("SLICE", "LIST") == b"[]"

version = new.call("COMMIT", "PUT", "port/2", "written after the removal")
follow(ship, new.addr, token).reaches(version, 15)
read = value(ship, "port/2")
finish(
    not isinstance(read, bytes),
    f"the ship reads {read}, and the primary lists {new.call('SLICE', 'LIST').decode()}",
)
