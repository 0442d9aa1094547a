"""A depot starts while the primary is down, and catches up from the standby. The primary starts, and is
killed in its roll call. The standby is promoted. The depot was never rolled back, and must not be told so.
It keeps its restore id, unless it crosses the jump without having had a voucher.

CONTROL=1 kills the primary after its roll call.
"""
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
standby, ship = (Node(name).follower(primary.addr) for name in ("standby", "ship"))
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
version = put(primary, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, depot, ship))
time.sleep(3)
depot.stop(), ship.stop()
version = put(primary, "cargo", "stowed")
assert standby.reaches(version, 20)
primary.stop()
assert depot.start().reaches(version, 20)
before = read(depot, "cargo")

# The roll call waits a second for the ship.
primary.start(wait=0)
time.sleep(4 if CONTROL else 0.95)
primary.kill()
ship.start()
time.sleep(2)
code, said = promote(standby)
assert code == 0, said
assert depot.reaches(put(standby.primary(), "cargo", "landed"), 20)
time.sleep(3)
after = read(depot, "cargo")
print(depot.tail(3))
log = open(depot.log).read()
crossed_unvouched = not CONTROL and f"reported as restore {after[1]}" in log
finish(
    "was rolled back" not in log and (after[1] == before[1] or crossed_unvouched),
    f"the depot read {before}, and then {after}",
)
