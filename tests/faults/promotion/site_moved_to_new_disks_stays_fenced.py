"""A single primary and its follower are stopped cleanly, and their directories are moved to new disks, as by
`cp -a`. Nothing is lost, so the primary must serve after a `restore` without --force.

CONTROL=1 moves only the primary.
"""
import time

from faults import CONTROL, copy_out, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
assert depot.reaches(put(primary, "cargo", "aboard"), 20)
time.sleep(3)
primary.stop(), depot.stop()
for node in [primary] if CONTROL else [primary, depot]:
    copy_out(node.dir, node.state)()
depot.start()
assert primary.tool("restore", "--patience", "3s")[0] == 0
primary.start()
made = until(lambda: isinstance(primary.call("COMMIT", "PUT", "cargo", "landed", timeout=3), int), 30, 0.5)
status = primary.status()
print(primary.tail(6))
finish(made, f"the primary is {status['state']}: {status['state_reason']}")
