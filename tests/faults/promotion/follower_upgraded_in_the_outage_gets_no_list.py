"""With --sync-followers 1 the primary is lost while a depot runs release 0.1.0. `promote` refuses, and says
to upgrade the depot, which the changelog allows "during the outage if need be". After that upgrade the depot
has every commit and answers, so `promote` must not need --force, or must not have given that advice.

CONTROL=1 gives the depot release 0.2.0.
"""
import os
import time

import rig
from faults import CONTROL, promote, put
from rig import Node, finish

NEW = rig.BIN
primary = Node("primary").init().primary("--sync-followers", 1)
standby = Node("standby").follower(primary.addr)
rig.BIN = os.environ["TIDEMARK_PREVIOUS" if CONTROL else "TIDEMARK_OLD"]
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
rig.BIN = NEW
version = put(primary, "cargo", "aboard")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)
primary.kill()
time.sleep(2)
code, advice = promote(standby)
assert code == 6, advice

standby.start()
depot.stop()
depot.start()
time.sleep(5)
code, said = promote(standby)
print(f"first: {advice}\nthen: {said}")
finish(code == 0 or "upgrade it first" not in advice, f"after the upgrade, promote exits {code}")
