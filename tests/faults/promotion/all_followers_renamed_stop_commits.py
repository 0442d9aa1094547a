"""With --sync-followers 1 both followers are stopped, and come back under new names, as containers do that
are made anew. All that the list has are connected, so commits must go on.

CONTROL=1 keeps the names.
"""
import time

from faults import CONTROL, put
from rig import Node, finish, until

primary = Node("primary").init().primary("--sync-followers", 1)
followers = [Node(name).follower(primary.addr) for name in ("standby", "depot")]
version = put(primary, "cargo", "aboard")
assert all(each.reaches(version, 20) for each in followers)
time.sleep(3)
for each in followers:
    each.stop()
for each in followers:
    each.name += "" if CONTROL else "-2"
    each.start()
made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 30, 0.5)
print(primary.tail(6))
finish(made, f"a commit was acknowledged within 30 s: {made}. {primary.status()['state_reason']}")
