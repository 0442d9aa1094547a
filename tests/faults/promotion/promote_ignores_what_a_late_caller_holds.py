"""With --sync-followers 1 the primary is cut off. A ship with no --fleet-listen moves to a relay, which
answers for it during `promote`. The ship then loses the relay, gets through to the old primary, and confirms
200 commits. The old primary dies, and the ship calls at the address of `promote`, which is still asking who
was told. `promote` must exit 6, since the ship was fed meanwhile and says so in its call.

RELAY=1 has the ship come back to the relay instead. With CONTROL=1 it stays away.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from faults import CONTROL, Link, promote, put, read
from rig import BIN, TMP, Node, finish

old = Node("old").init().primary("--sync-followers", 1)
standby, relay, ship = Node("standby"), Node("relay"), Node("ship")
ashore, to_old, to_relay, to_standby = Link(old), Link(old), Link(relay), Link(Node("nobody"))
standby.follower(ashore.addr, "--advertise", to_standby.addr)
relay.follower(ashore.addr)
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
sources = ",".join(link.addr for link in (to_old, to_relay, to_standby))
with open(ship.log, "ab") as log:
    fleet = ["--primary", sources, "--token-file", f"{TMP}/join.token"]
    ship.proc = subprocess.Popen([BIN, "follower", ship.dir, *own, *fleet], stderr=log)
version = put(old, "cargo", "aboard")
assert all(node.reaches(version, 20) for node in (standby, relay, ship))
time.sleep(3)

ashore.cut = to_old.cut = True
time.sleep(6)
promotion = ThreadPoolExecutor().submit(promote, standby)
time.sleep(2)
to_relay.cut = True
time.sleep(2)
to_old.cut = False
for number in range(200):
    last = put(old, f"cargo/{number}", "aboard")
if CONTROL:
    ship.kill()
old.kill()
assert not promotion.done(), promotion.result()
if os.environ.get("RELAY"):
    to_relay.cut = False
else:
    to_standby.node = standby
code, said = promotion.result()
print(f"promote exits {code}: {said}")
print(ship.tail(2))
kept = code == 0 and read(standby.primary(), "cargo/199")[2] == [b"aboard"]
finish(code == 6 or kept, f"promote exits {code}, and acknowledged version {last} is kept: {kept}")
