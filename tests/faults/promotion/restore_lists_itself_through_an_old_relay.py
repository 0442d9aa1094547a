"""A primary's `restore` that asks a 0.1.0 relay becomes a listed follower, and `promote` is later refused for
its silence.

A primary feeds a standby, and a depot that is still on 0.1.0 (TIDEMARK_OLD). With the primary and the standby
stopped, `restore` is tried and refused. The list must be as it was, and once the depot is upgraded, `promote`
must exit 0 after the primary's crash.
CONTROL=1 has the depot on this build throughout.
"""
import json
import os
import time

import rig
from faults import CONTROL, promote, put
from rig import Node, finish

primary, standby, depot = Node("primary").init().primary(), Node("standby"), Node("depot")
standby.follower(primary.addr)
new, rig.BIN = rig.BIN, rig.BIN if CONTROL else os.environ["TIDEMARK_OLD"]
depot.follower(primary.addr)
rig.BIN = new
first = put(primary, "first", 1)
assert standby.reaches(first, 20) and depot.reaches(first, 20)
time.sleep(2)
primary.stop()
standby.stop()
assert primary.tool("restore")[0] == 6
primary.start()
standby.start()
time.sleep(3)
depot.stop()
depot.start()
last = put(primary, "last", 1)
assert standby.reaches(last, 20) and depot.reaches(last, 20)
time.sleep(2)
rows = sorted(row["name"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"])
primary.kill()
time.sleep(2)
code, said = promote(standby)
print(said)
finish(rows == ["depot", "standby"] and code == 0, f"the primary lists {rows}, and promote exits {code}")
