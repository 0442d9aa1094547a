"""As promote_trusts_an_old_relays_last_report, but commits wait for no follower. The ship has 200 commits
that its relay of release 0.2.0 has not heard of, and `promote` must not take that relay's word for it.

CONTROL=1 gives the relay this release.
"""
import os
import subprocess
import time

import rig
from faults import CONTROL, Link, promote, put, read
from rig import TMP, Node, finish, until

NEW = rig.BIN
old = Node("old").init().primary()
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
assert until(lambda: ship.status().get("source") == to_old.addr, 20)
for number in range(200):
    last = put(old, f"cargo/{number}", "aboard")
assert ship.reaches(last, 10)
old.kill()
code, said = promote(standby)
print(f"promote exits {code}: {said}")
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
