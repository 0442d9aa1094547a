"""The primary is killed, and a sound ship with --pace 10m moves to a relay. `promote` on the standby must
hear of it, and not say that there is no word of it.

CONTROL=1 gives the ship no pace.
"""
import subprocess
import time

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
standby, relay = (Node(name).follower(primary.addr) for name in ("standby", "relay"))
ship = Node("ship")
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{primary.addr},{standby.addr},{relay.addr}", "--token-file", f"{TMP}/join.token"]
pace = [] if CONTROL else ["--pace", "10m"]
version = put(primary, "cargo", "aboard")
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet, *pace], stderr=log)
assert all(node.reaches(version, 10) for node in (standby, relay, ship))
time.sleep(4)
primary.kill()
standby.stop()
time.sleep(3)
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key", "--patience", "60s")
print("the ship's source:", ship.status().get("source"), "the relay:", relay.addr)
finish(code == 0 and "no word of" not in said, f"promote exits {code}: {said[:170]}")
