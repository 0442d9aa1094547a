"""A ship follows a depot, and the depot follows the primary. The primary is stopped cleanly, and its
directories are moved to a new disk, as by `cp -a`. Both followers run and are linked throughout, so the
primary must serve again.

HOW=source pins the ship with --source, though it knows the primary's address. CONTROL=1 has the ship follow
the primary.
"""
import os
import time

from faults import CONTROL, copy_out, put
from rig import Node, finish, until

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
primary.start()
made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 40, 0.5)
status = primary.status()
print(primary.tail(4), depot.tail(3), ship.tail(3), sep="\n")
finish(made, f"the primary is {status['state']}: {status['state_reason']}")
