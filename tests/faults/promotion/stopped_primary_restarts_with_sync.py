"""A standby joins while the only other follower, a ship, is at sea. The primary stops cleanly, which excuses
the ship in the standby's list, and restarts with --sync-followers 1 while the standby is cut off. The ship
returns. It must not confirm a commit that a promotion of the standby then abandons without --force.
CONTROL=1 leaves the ship at sea.
"""
import time

from faults import CONTROL, Link, promote, put
from rig import Node, finish

primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "cargo", "none"), 20)
time.sleep(2), ship.stop()
link = Link(primary)
standby = Node("standby").follower(link.addr, "--source", link.addr)
assert standby.reaches(put(primary, "cargo", "ordered"), 20)
time.sleep(12), primary.stop()
link.cut = True
primary.primary("--sync-followers", 1)
if not CONTROL:
    ship.start()
version = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=8)
ship.stop(), primary.kill()
code, said = promote(standby)
print(said)
finish(code == 6 or not isinstance(version, int), f"the commit got {version}, and promote exits {code}")
