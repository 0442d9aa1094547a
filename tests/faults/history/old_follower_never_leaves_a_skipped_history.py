"""A database has been promoted once. Its primary, of this release, stops and is replaced by a promotion. It
starts again with no node of the new history in reach, takes a commit, and a ship that still runs 0.5.0
follows it there. The ship then moves to the successor, which calls that version abandoned.

The ship must get in step under a new restore id.
CONTROL=1 runs this release on the ship throughout.
"""
import time

from faults import CONTROL, promote, put, read
from previous import PREVIOUS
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
ship.program = [] if CONTROL else [PREVIOUS]
assert ship.follower(old.addr).reaches(abandoned, 20)
before = read(ship, "k")
ship.stop()
old.stop()


ship.follower(heir.addr)
left = until(lambda: put(heir, "tick", "v") and read(ship, "k")[2] == [b"current"], 45, 0.5)
after = read(ship, "k")
finish(
    left and after[1] != before[1], f"the ship read {before}, then {after}, and is {ship.status()['state']}"
)
