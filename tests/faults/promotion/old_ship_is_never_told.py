"""With --sync-followers 1 the primary is stopped cleanly. A ship of release 0.2.0 with no fleet port moves
to a relay of this release, which answers for it during `promote`. The old primary is started again before the
new one. Either `promote` exits 6, or the old primary acknowledges nothing that the ship confirms.

CONTROL=1 gives the ship this release.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, promote, put, read
from rig import TMP, Err, Node, finish, until

PROGRAM = rig.BIN if CONTROL else os.environ["TIDEMARK_PREVIOUS"]
old = Node("old").init().primary("--sync-followers", 1)
standby, ship = Node("standby").follower(old.addr), Node("ship")
relay = Node("relay").follower(old.addr)
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{old.addr},{relay.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([PROGRAM, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

old.stop()
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(not CONTROL and "older release" in said, "promote exits 6")
relay.stop()
old.start()
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 10)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
