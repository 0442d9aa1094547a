"""The primary is killed. The standby, which is behind the depot, is moved to a new disk and promoted.
It must not list itself as a follower, and a later handover must pass.

CONTROL=1 leaves its directories alone.
"""
import json
import time

from faults import CONTROL, copy_out, promote, put
from rig import Node, finish

primary = Node("primary").init().primary()
standby = Node("standby").follower(primary.addr)
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
version = put(primary, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)
standby.stop()
assert depot.reaches(put(primary, "cargo", "stowed"), 20)
primary.kill()
if not CONTROL:
    copy_out(standby.dir, standby.state)()
code, said = promote(standby)
assert code == 0, said
put(standby.primary(), "cargo", "landed")
time.sleep(3)
rows = [row["name"] for row in json.loads(standby.call("STATUS", "FLEET"))["fleet"]]
standby.stop()
code, said = promote(depot)
finish(code == 0 and rows == ["depot"], f"the new primary lists {rows}, and a handover exits {code}: {said}")
