"""A standby is set up while the only other follower, a ship, is at sea. A promotion needs no absent
follower, so `promote` must pass. CONTROL=1 sets the standby up before the ship goes.
"""
import time

from faults import CONTROL, promote, put
from rig import Node, finish

primary = Node("primary").init().primary()
ship, standby = Node("ship").follower(primary.addr), Node("standby")
assert ship.reaches(put(primary, "k", "old"), 20)
if CONTROL:
    standby.follower(primary.addr)
time.sleep(2)
ship.stop()
time.sleep(12)
if not CONTROL:
    standby.follower(primary.addr)
assert standby.reaches(put(primary, "k", "new"), 20)
time.sleep(12)
assert primary.stop() == 0
code, said = promote(standby)
print(said)
finish(code == 0, f"promote exited with {code}")
