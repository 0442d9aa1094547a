"""With --sync-followers 1 the primary is killed. A ship with no --fleet-listen moves to a relay of release
0.2.0, which answers for it during `promote`. All the others run this release. The old primary restarts before
the new one starts. Either `promote` exits 6, or the old primary acknowledges nothing that the ship confirms.

The relay is stopped after `promote`, so that it confirms nothing itself. CONTROL=1 gives it this release.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, promote, put, read
from rig import TMP, Err, Node, finish, until

NEW = rig.BIN
old = Node("old").init().primary("--sync-followers", 1)
standby, ship = Node("standby").follower(old.addr), Node("ship")
rig.BIN = NEW if CONTROL else os.environ["TIDEMARK_PREVIOUS"]
relay = Node("relay").follower(old.addr)
rig.BIN = NEW
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{old.addr},{relay.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([NEW, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

old.kill()
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(not CONTROL, "promote exits 6")
relay.stop()
old.start()
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 10)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
