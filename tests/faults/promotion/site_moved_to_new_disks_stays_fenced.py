"""With --sync-followers 1 the primary and its follower are stopped cleanly, and their directories are moved
to new disks, as by `cp -a`. Nothing is lost, so the primary must serve once its follower has called.

CONTROL=1 moves only the primary.
"""
import time

from faults import CONTROL, copy_out, put
from rig import Node, finish, until

primary = Node("primary").init().primary("--sync-followers", 1)
depot = Node("depot").follower(primary.addr)
put(primary, "cargo", "aboard")
time.sleep(3)
primary.stop(), depot.stop()
for node in [primary] if CONTROL else [primary, depot]:
    copy_out(node.dir, node.state)()
primary.start(), depot.start()
made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 30, 0.5)
status = primary.status()
print(primary.tail(6))
finish(made, f"the primary is {status['state']}: {status['state_reason']}")
