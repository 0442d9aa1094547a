"""As old_follower_of_a_primary_without_lists_is_never_told, but the follower of release 0.1.0 is a ship with
no fleet address, which calls an upgraded depot. Either `promote` exits 6, or the old primary acknowledges
nothing.

CONTROL=1 gives the primary release 0.2.0, which sends its followers a list.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, Link, promote, put, read
from rig import TMP, Err, Node, finish, until

NEW, OLD = rig.BIN, os.environ["TIDEMARK_OLD"]
rig.BIN = os.environ["TIDEMARK_PREVIOUS"] if CONTROL else OLD
old = Node("old").init().primary("--sync-followers", 1)
rig.BIN = NEW
ashore, to_old = Link(old), Link(old)
standby, depot = (Node(name).follower(ashore.addr) for name in ("standby", "depot"))
ship = Node("ship")
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{to_old.addr},{depot.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([OLD, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, depot, ship))
time.sleep(3)

ashore.cut = to_old.cut = True
assert until(lambda: ship.status().get("source") == depot.addr, 20)
time.sleep(3)
code, said = promote(standby, "--peers", depot.addr)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(True, "promote exits 6")
assert code == 0, said
to_old.cut = False
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 20)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
