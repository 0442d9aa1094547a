"""The primary is killed. A sound ship with no --fleet-listen starts while `promote` waits for its call.
`promote` must take that call, and pass.

CONTROL=1 starts the ship 3 s before.
"""
import subprocess
import threading
import time

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish


def start_ship():
    own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
    fleet = ["--primary", f"{primary.addr},{standby.addr}", "--token-file", f"{TMP}/join.token"]
    with open(ship.log, "ab") as log:
        ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet], stderr=log)


primary = Node("primary").init().primary()
standby, ship = Node("standby").follower(primary.addr), Node("ship")
start_ship()
version = put(primary, "cargo", "aboard")
assert standby.reaches(version, 10) and ship.reaches(version, 10)
time.sleep(3)
primary.kill()
time.sleep(2)
standby.stop()
ship.stop()
threading.Timer(0 if CONTROL else 1, start_ship).start()
time.sleep(3 if CONTROL else 0)
code, said = standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")
finish(code == 0 and "no word of" not in said, f"promote exits {code}: {said[:200]}")
