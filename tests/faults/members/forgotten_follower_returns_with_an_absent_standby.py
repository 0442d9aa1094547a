"""A follower is forgotten while a standby is down. That one returns, and takes over before it has the list.

CONTROL=1 leaves the standby running.
"""
import json
import time

from faults import CONTROL
from group_rig import Pair, command, takeover
from pair_rig import Ledger, follow
from rig import Node, finish, until

pair = Pair()
primary, (standby,) = pair.primary(), pair.standbys()
ship = follow(Node("ship"), *pair.members)
assert ship.reaches(Ledger().commit(primary), 20)
time.sleep(6)
ship.kill()
assert until(lambda: json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]["state"] == "absent", 30)
if not CONTROL:
    standby.stop()
code, said = command("forget", "follower", "ship", "--address", f"127.0.0.1:{primary.port}")
primary.kill()
if not CONTROL:
    standby.start()
assert until(lambda: takeover(standby, "--force")[0] == 0, 30, 1)
listed = [row["name"] for row in json.loads(standby.call("STATUS", "FLEET"))["fleet"]]
finish(code != 0 or listed == [], f"`forget` said '{said}', and the new primary lists {listed}")
