"""A primary with `--sync-followers 1` is upgraded from 0.1.0 while the depot that confirmed its last commits
is offline. It is lost before a slow standby has caught up. `promote` must refuse, since the primary knew of
that depot. CONTROL=1 has the depot go offline just after the upgrade.
"""
import json
import os
import time

import rig
from faults import CONTROL, promote, put, read
from rig import Node, finish

NEW, rig.BIN = rig.BIN, os.environ["TIDEMARK_OLD"]
primary = Node("primary").init().primary("--sync-followers", 1)
depot = Node("depot").follower(primary.addr)
rig.BIN = NEW
standby = Node("standby").follower(primary.addr, "--max-rate", "100kB")
assert standby.reaches(put(primary, "k", "v"), 20)
confirmed = {f"cargo/{i:03}": put(primary, f"cargo/{i:03}", os.urandom(20_000)) for i in range(300)}
time.sleep(3)
if not CONTROL:
    depot.stop()
primary.stop()
read(primary.start(), "k")
time.sleep(4)
depot.stop()
print([(row["name"], row["state"]) for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]])
primary.kill()
time.sleep(2)
code, said = promote(standby)
print(said)
if code != 0:
    finish(code == 6, f"promote exited with {code}")
assert isinstance(read(standby.primary(), "k"), list)
lost = [key for key in confirmed if read(standby, key)[2] == [None]]
finish(not lost, f"promote exited with 0, and {len(lost)} of 300 confirmed commits are abandoned")
