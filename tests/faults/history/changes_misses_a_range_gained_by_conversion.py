"""A client on a ship follows its slice with CHANGES, and keeps one `since` for all its ranges. The ship is
moved to a wider slice with `--convert-to`. CHANGES for the range that it gained must answer OUTSIDE, so that
the client starts that range from 0, or else bring the range's keys.

CONTROL=1 widens the slice with `slice set`. BACKUP=1 does too, but the change arrives by a backup of the
slice.
"""
import os

from command_rig import at, run, value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import TMP, Err, Node, finish, until

p = Node("p").init().primary()
p.call("COMMIT", *[w for i in range(1000) for w in ("PUT", f"next/{i:03}", "cargo" * 20)])
version = p.call("COMMIT", "PUT", "own/1", "cargo")
set_slice(p, "aurora", "own/")
ship = follow(new_ship("ship"), p.addr, issue(p, "aurora", "aurora"))
assert ship.reaches(version, 30)
since, restore_id = ship.call("CHANGES", 0, "own/", "own0")[:2]

ship.stop()
version = p.call("COMMIT", "PUT", "own/2", "cargo")
if CONTROL or os.environ.get("BACKUP"):
    set_slice(p, "aurora", "own/", "next/")
    if not CONTROL:
        assert run("backup", at(p), f"{TMP}/backup", "--slice", "aurora")[0] == 0
        assert ship.tool("restore", "--from", f"{TMP}/backup")[0] == 0
    ship.start()
else:
    set_slice(p, "wider", "own/", "next/")
    follow(ship, p.addr, issue(p, "aurora-2", "wider"), "--convert-to", "wider")
assert ship.reaches(version, 30) and until(lambda: isinstance(value(ship, "next/000"), bytes), 30)

reply = ship.call("CHANGES", since, "next/", "next0", "LIMIT", 5000)
if isinstance(reply, Err):
    finish(True, reply)
puts = sum(operation[0] == b"PUT" for operation in reply[2])
finish(
    puts == 1000,
    f"CHANGES gives no error and {puts} of the gained range's 1000 keys, under "
    f"{'the same' if reply[1] == restore_id else 'a new'} restore id",
)
