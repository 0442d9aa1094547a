"""Halfway through the upgrade, `promote` passes over a silent address in --peers, and loses what only that
follower confirmed.

As the manual orders it, the followers run the new release and the primary still runs 0.1.0 ($TIDEMARK_OLD),
with --sync-followers 1. The standby and one depot have a --pace, so the other depot alone confirms 200
commits. It goes down with the primary. The standby has no list of followers, so it is promoted with both
depots in --peers, without --force. That must exit 6.
CONTROL=1 has the primary run the new release too.
"""
import os
import time

import rig
from rig import TMP, Client, Node, finish

NEW = rig.BIN
primary, standby, slow, quick = Node("primary"), Node("standby"), Node("slow"), Node("quick")
addresses = f"{primary.addr},{standby.addr}"
rig.BIN = NEW if os.environ.get("CONTROL") else os.environ["TIDEMARK_OLD"]
primary.init().primary("--sync-followers", 1)
rig.BIN = NEW
for node in (standby, slow, quick):
    node.follower(addresses)
first = primary.call("COMMIT", "PUT", "first", "1")
assert all(node.reaches(first, 20) for node in (standby, slow, quick))
for node in (standby, slow):
    node.stop()
    node.follower(addresses, "--pace", "1m")
time.sleep(2)
primary.call("COMMIT", "PUT", "second", "2")
time.sleep(2)
client = Client(primary.port)
assert all(isinstance(client("COMMIT", "PUT", f"cargo/{n}", n), int) for n in range(200))
primary.kill(), quick.kill()
time.sleep(3)

standby.stop()
code, said = standby.tool(
    "promote", "--key-file", f"{TMP}/primary.key", "--peers", f"{slow.addr},{quick.addr}"
)
print(said)
lost = 0
if code == 0:
    quick.start().reaches(standby.primary().call("VERSION")[0], 20)
    lost = quick.call("READ", *[f"cargo/{n}" for n in range(200)])[2].count(None)
finish(
    code in (0, 6) and lost == 0,
    f"promote exits {code} without --force; the depot that confirmed 200 commits comes back and loses {lost}",
)
