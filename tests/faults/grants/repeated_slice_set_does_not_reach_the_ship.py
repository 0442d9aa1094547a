"""A slice is defined after the last backup, and a range is taken from it while its ship is at sea. The
primary is lost, and restored from that backup on a new machine. As operations.md says, the operator repeats
the change of the slice, and runs `token confirm`. When the ship connects it must be sent nothing of the
withdrawn range. Refusing the ship is right too.

CONTROL=1 takes the backup after the slice was first defined. PROMOTE=1 promotes a follower that was off
instead.
"""
import os
import shutil
import time

from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, ranges, set_slice
from faults import CONTROL
from rig import TMP, Node, finish

PROMOTE = bool(os.environ.get("PROMOTE"))
p = Node("p").init().primary()
new = Node("new")
version = p.call("COMMIT", "PUT", "own/1", "cargo", "PUT", "withdrawn/1", "old")


def keep_a_copy():
    if PROMOTE:
        assert new.follower(p.addr).reaches(version, 30)
        time.sleep(2)
        new.stop()
    else:
        assert run("backup", at(p), f"{TMP}/backup")[0] == 0


if not CONTROL:
    keep_a_copy()
set_slice(p, "aurora", "own/", "withdrawn/")
if CONTROL:
    keep_a_copy()
token = issue(p, "aurora", "aurora")
ship = follow(new_ship("ship"), p.addr, token)
assert ship.reaches(version, 30)
ship.stop()
set_slice(p, "aurora", "own/", "next/")
p.kill()

if PROMOTE:
    code, said = new.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--patience", "1s")
else:
    os.mkdir(new.dir)
    shutil.copy(f"{TMP}/primary.key", new.dir)
    code, said = new.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
new.primary()
set_slice(new, "aurora", "own/", "next/")
assert run("token", "confirm", "--address", at(new))[0] == 0
version = new.call("COMMIT", "PUT", "next/1", "cargo", "PUT", "withdrawn/2", "written after the withdrawal")

follow(ship, new.addr, token).reaches(version, 20)
time.sleep(3)
read = value(ship, "withdrawn/2")
listed = " ".join(run("slice", "list", "--address", at(new))[1].split())
print(listed)
finish(
    not isinstance(read, bytes),
    f"the ship reads {str(read)[:40]} in the withdrawn range and {str(value(ship, 'next/1'))[:8]} in the"
    " new one, "
    f"and has {ranges(ship)}; slice list says: {listed}",
)
