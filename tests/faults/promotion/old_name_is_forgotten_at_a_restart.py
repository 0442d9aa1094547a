"""With --sync-followers 1, a depot confirms commits while a ship is at sea. The depot restarts under another
name, so commits wait, and the primary's log says that it counts again under its old --name. The primary is
restarted, and the depot is put back under the old name. Commits must go on.

CONTROL=1 does not restart the primary.
"""
import time

from faults import CONTROL, put, read
from rig import Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
depot, ship = Node("depot").follower(primary.addr), Node("ship").follower(primary.addr)
version = put(primary, "cargo", "ordered")
assert depot.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)
ship.stop()
put(primary, "cargo", "aboard")
depot.stop()
depot.name = "depot.example"
depot.start()
time.sleep(3)
if not CONTROL:
    primary.stop()
    read(primary.start(), "cargo")
depot.stop()
depot.name = "depot"
depot.start()
reply = primary.call("COMMIT", "PUT", "cargo", "landed", timeout=25)
print(depot.status()["state"], primary.status().get("state_reason"))
finish(isinstance(reply, int), f"back under the old name, a commit got {reply}")
