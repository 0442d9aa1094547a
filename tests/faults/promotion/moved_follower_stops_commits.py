"""With --sync-followers 1 a ship is at sea, and the depot's directories are moved to a new disk after a clean
stop. The depot has lost nothing, and keeps its name and address. Commits must go on.

HOW=address has no ship, and gives the depot another address too. CONTROL=1 leaves the directories alone.
"""
import os
import time

from faults import CONTROL, copy_out, put
from rig import Node, finish, free_port, until

primary = Node("primary").init().primary("--sync-followers", 1)
depot = Node("depot").follower(primary.addr)
version = put(primary, "cargo", "aboard")
if os.environ.get("HOW") == "address":
    time.sleep(3)
    depot.addr = f"127.0.0.1:{free_port()}"
else:
    ship = Node("ship").follower(primary.addr)
    assert ship.reaches(version, 20)
    time.sleep(3)
    ship.stop()
depot.stop()
if not CONTROL:
    copy_out(depot.dir, depot.state)()
depot.start()
made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 30, 0.5)
print(primary.tail(4), depot.tail(4), sep="\n")
finish(made, f"a commit was acknowledged within 30 s: {made}. {primary.status()['state_reason']}")
