"""With --sync-followers 1 the primary is cut off, and a ship with no --fleet-listen moves to a relay of
release 0.2.0. That link goes silent, and the ship gets through to the primary and confirms 200 commits. The
primary is killed. `promote` must not take the relay's last report of the ship for its answer.

All the others run this release. CONTROL=1 gives it to the relay too.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, Link, promote, put, read
from rig import TMP, Node, finish, until

NEW = rig.BIN
old = Node("old").init().primary("--sync-followers", 1)
standby, relay, ship = Node("standby"), Node("relay"), Node("ship")
ashore, to_old, to_relay = Link(old), Link(old), Link(relay)
standby.follower(ashore.addr)
rig.BIN = NEW if CONTROL else os.environ["TIDEMARK_PREVIOUS"]
relay.follower(ashore.addr)
rig.BIN = NEW
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
fleet = ["--primary", f"{to_old.addr},{to_relay.addr}", "--token-file", f"{TMP}/join.token"]
with open(ship.log, "ab") as log:
    ship.proc = subprocess.Popen([NEW, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

ashore.cut = to_old.cut = True
assert until(lambda: ship.status().get("source") == to_relay.addr, 20)
time.sleep(3)
to_relay.cut, to_old.cut = True, False
for number in range(200):
    last = put(old, f"cargo/{number}", "aboard")
old.kill()
code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
