"""With --sync-followers 1 the primary is cut off. A ship with no --fleet-listen moves to a relay, which
answers for it during `promote`. The ship's link to the relay then goes silent, so it is never told, and it
gets through to the old primary. Either `promote` exits 6, or the old primary acknowledges nothing.

CONTROL=1 cuts the ship's link to the relay only after `promote`.
"""
import subprocess
import threading
import time

from faults import CONTROL, Link, promote, put, read
from rig import BIN, TMP, Err, Node, finish, until

old = Node("old").init().primary("--sync-followers", 1)
standby, relay, ship = Node("standby"), Node("relay"), Node("ship")
ashore, ship_to_old, ship_to_relay = Link(old), Link(old), Link(relay)
standby.follower(ashore.addr)
relay.follower(ashore.addr)
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{ship_to_old.addr},{ship_to_relay.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

ashore.cut = ship_to_old.cut = True
time.sleep(8)
if not CONTROL:
    threading.Timer(2, lambda: setattr(ship_to_relay, "cut", True)).start()
code, said = promote(standby)
print(f"promote exits {code}: {said}")
if code == 6:
    finish(not CONTROL, "promote exits 6")
time.sleep(1)
ship_to_relay.cut, ship_to_old.cut = True, False
reply = until(lambda: isinstance(r := old.call("COMMIT", "PUT", "late", "cargo", timeout=2), int) and r, 20)
read(standby.primary(), "cargo")
lost = reply and isinstance(standby.call("WAITVERSION", reply, 0), Err)
finish(not lost, f"promote exited 0, and the old primary then acknowledged the abandoned version: {reply}")
