"""A ship has two computers with one slice. A range is withdrawn, which only the second hears of, and a depot
that missed it is promoted. The first computer follows the new primary, and the second then follows the first.
It must be sent nothing by the earlier definition.
CONTROL=1 has it call the new primary itself.
"""
from command_rig import commit, value
from ship_rig import follow, issue, set_slice
from faults import CONTROL, promote
from rig import Node, finish, until

old, depot = Node("old").init().primary(), Node("depot")
set_slice(old, "aurora", "a/", "b/")
token, primaries = issue(old, "aurora", "aurora"), f"{old.addr},{depot.addr}"
first, second = (follow(Node(name), primaries, token) for name in ("first", "second"))
depot.follower(old.addr)
version = commit(old, "PUT", "a/1", "old", "PUT", "b/1", "old")
assert all(node.reaches(version, 30) for node in (depot, first, second))
depot.stop(), first.stop()
set_slice(old, "aurora", "a/")
assert until(lambda: str(value(second, "b/1")).startswith("OUTSIDE"), 30)
second.stop(), old.kill()
assert promote(depot)[0] == 0
version = commit(depot.primary(), "PUT", "a/1", "new", "PUT", "b/1", "after the withdrawal")
depot.call("TOKEN", "CONFIRM")
assert first.start().reaches(version, 30)
follow(second, primaries, token, "--source", (depot if CONTROL else first).addr)
regained = until(lambda: value(second, "b/1") == b"after the withdrawal", 15)
finish(not regained, f"in the withdrawn range the second computer reads {value(second, 'b/1')}")
