"""A ship is moved to the whole database, and then joins a pair, which restarts. CHANGES for a range that it
gained must answer OUTSIDE to a client's `since` from before the move, or bring the range's keys.

CONTROL=1 asks with a `since` from after the move, which must be answered.
"""
from command_rig import commit, set_all
from faults import CONTROL
from group_rig import Pair
from rig import Err, Node, finish
from ship_rig import follow, issue, set_slice

primary = Node("primary").init().primary()
version = set_all(primary, "next/", 500, "cargo")
set_slice(primary, "aurora", "own/")
ship = follow(Node("ship"), primary.addr, issue(primary, "aurora", "aurora"))
assert ship.reaches(version, 60)
since = ship.call("CHANGES", 0, "own/", "own0")[0]

ship.stop()
version = commit(primary, "PUT", "own/1", "cargo")
follow(ship, primary.addr, issue(primary, "aurora-2", None), "--convert-to", "everything")
assert ship.reaches(version, 60)
since = version if CONTROL else since
ship.stop(), primary.stop()
pair = Pair(nodes=[primary, ship])
ship.stop()
ship.start()
assert pair.whole() and ship.reaches(commit(pair.primary(), "PUT", "own/2", "cargo"), 60)

reply = ship.call("CHANGES", since, "next/", "next0")
if isinstance(reply, Err):
    finish(reply.startswith("OUTSIDE") and not CONTROL, reply)
puts = sum(operation[0] == b"PUT" for operation in reply[2])
finish(puts == (0 if CONTROL else 500), f"CHANGES gives no error and {puts} of the gained range's 500 keys")
