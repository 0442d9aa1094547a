"""A database has been promoted once. Its primary, of this release, stops and is replaced by a promotion. It
starts again with no node of the new history in reach, takes a commit, and a ship that still runs 0.3.0
follows it there. The ship then moves to the successor, which calls that version abandoned.

That release cannot leave such a history. The ship must keep what it has, and the successor must list it as
`diverged`. Once upgraded, it must get in step under a new restore id. TIDEMARK_0_3 names that release.
CONTROL=1 runs this release on the ship throughout.
"""
import json
import os
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish, free_port, until

first = Node("first").init().primary()
old = Node("old").follower(first.addr)
assert old.reaches(put(first, "k", "first"), 20)
first.stop()
began = time.time()
assert promote(old)[0] == 0
old.primary()
heir = Node("heir").follower(old.addr)
assert heir.reaches(put(old, "k", "kept"), 20)
old.stop()
assert promote(heir)[0] == 0

# At addresses that the other does not know.
for node in (old, heir):
    node.fleet = free_port()
    node.addr = f"127.0.0.1:{node.fleet}"
put(heir.primary(), "k", "current")
time.sleep(time.time() - began)  # It stays away for longer than it had been the primary.
abandoned = put(old.start(), "k", "abandoned")
ship = Node("ship")
ship.program = [] if CONTROL else [os.environ["TIDEMARK_0_3"]]
assert ship.follower(old.addr).reaches(abandoned, 20)
before = read(ship, "k")
ship.stop()
old.stop()


def listed():
    return [
        row["state"] for row in json.loads(heir.call("STATUS", "FLEET"))["fleet"] if row["name"] == "ship"
    ]


ship.follower(heir.addr)
if not CONTROL:
    assert until(lambda: listed() == ["diverged"], 60) and read(ship, "k") == before
    ship.stop()
    ship.program = []
    ship.start()
left = until(lambda: put(heir, "tick", "v") and read(ship, "k")[2] == [b"current"], 45, 0.5)
after = read(ship, "k")
finish(
    left and after[1] != before[1], f"the ship read {before}, then {after}, and is {ship.status()['state']}"
)
