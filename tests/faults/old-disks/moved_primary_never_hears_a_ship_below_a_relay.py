"""A ship follows a depot, and the depot follows the primary. The primary is stopped cleanly, and its
directories are moved to a new disk, as by `cp -a`. Both followers run and are linked throughout, so
`restore` must need no --force, and the ship must go on by delta under its restore id.

HOW=source pins the ship with --source, though it knows the primary's address. CONTROL=1 has the ship follow
the primary.
"""
import os
import time

from faults import CONTROL, copy_out, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
if os.environ.get("HOW") == "source":
    ship = Node("ship").follower(primary.addr, "--source", depot.addr)
else:
    ship = Node("ship").follower((primary if CONTROL else depot).addr)
assert ship.reaches(put(primary, "cargo", "aboard"), 20)
time.sleep(3)
primary.stop()
copy_out(primary.dir, primary.state)()
before = read(ship, "cargo")
code, said = primary.tool("restore", "--patience", "3s")
assert code == 0, said
assert ship.reaches(put(primary.start(), "cargo", "landed"), 40)
after = read(ship, "cargo")
finish(after[1] == before[1] and ship.status()["snapshots_applied"] == 1, f"read {before}, then {after}")
