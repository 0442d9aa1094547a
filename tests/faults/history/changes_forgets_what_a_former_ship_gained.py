"""A ship is moved to the whole database, and its directory is then emptied. CHANGES for a range that it
gained must answer OUTSIDE to a client's `since` from before both, or bring the range's keys.

CONTROL=1 does not empty the directory.
"""
import shutil

from command_rig import commit, set_all, value
from faults import CONTROL
from rig import Err, Node, finish
from ship_rig import follow, issue, new_ship, set_slice

primary = Node("primary").init().primary()
version = set_all(primary, "next/", 500, "cargo")
set_slice(primary, "aurora", "own/")
ship = follow(new_ship("ship"), primary.addr, issue(primary, "aurora", "aurora"))
assert ship.reaches(version, 60)
since = ship.call("CHANGES", 0, "own/", "own0")[0]

ship.stop()
version = commit(primary, "PUT", "own/1", "cargo")
follow(ship, primary.addr, issue(primary, "aurora-2", None), "--convert-to", "everything")
assert ship.reaches(version, 60)
ship.stop()
if not CONTROL:
    shutil.rmtree(ship.dir)
ship.start()
assert ship.reaches(version, 60) and value(ship, "next/0000") == b"cargo"

reply = ship.call("CHANGES", since, "next/", "next0")
if isinstance(reply, Err):
    finish(reply.startswith("OUTSIDE"), reply)
puts = sum(operation[0] == b"PUT" for operation in reply[2])
finish(puts == 500, f"CHANGES gives no error and {puts} of the gained range's 500 keys")
