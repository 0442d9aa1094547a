"""A ship is at sea. The primary is stopped cleanly, moved to a new disk and started, and is fenced. `restore`
must name the ship and need no --force, and the ship must come back by delta. CONTROL=1 leaves out the fenced
start.
"""
import time

from faults import CONTROL, copy_out, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
depot, ship = Node("depot").follower(primary.addr), Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "cargo", 0), 20)
time.sleep(2)
ship.stop()
time.sleep(13)
assert depot.reaches(put(primary, "cargo", 1), 20)
assert primary.stop() == 0
copy_out(primary.dir, primary.state)()
if not CONTROL:
    primary.start()
    assert until(lambda: primary.status().get("state") == "fenced", 10)
    time.sleep(3)
    print(primary.status()["state_reason"])
    assert primary.stop() == 0
code, text = primary.tool("restore")
assert code == 0 and 'no word of "ship"' in text and "vouch" in text, text
version = put(primary.start(), "cargo", 2)
back = ship.start().reaches(version, 20) and depot.reaches(version, 20)
finish(back and ship.status()["snapshots_applied"] == 0, f"the ship is {ship.status()['state']}")
