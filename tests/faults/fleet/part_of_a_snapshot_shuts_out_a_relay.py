"""A follower's data disk is replaced, and the primary dies when it has part of its snapshot. The follower
restarts. A relay has a version that is a little older than the snapshot, and is all that the follower's
witness asks for.

The follower should load the relay's version and serve. CONTROL=1 has it get no part of the snapshot.
"""
import os
import shutil
import time

from faults import CONTROL, put
from rig import Node, finish, until

primary = Node("primary").init().primary("--cache-mb", 64)
relay = Node("relay").follower(primary.addr, "--cache-mb", 64)
ship = Node("ship").follower(f"{primary.addr},{relay.addr}", "--max-rate", "40Mbit", "--cache-mb", 64)
assert ship.reaches(put(primary, "cargo", 0), 20)
ship.stop()
shutil.rmtree(ship.dir)
for batch in range(8):
    older = primary.call(
        "COMMIT", *[x for i in range(4000) for x in ("PUT", f"k{batch:03}{i:05}", os.urandom(1000))]
    )
assert relay.reaches(older, 30)
relay.stop()
put(primary, "cargo", 1)
time.sleep(0.5)
if not CONTROL:
    ship.start()
    assert until(lambda: ship.status()["fleet_bytes_received"] > 12e6, 20)
primary.kill()
ship.stop()
relay.start(), ship.start()
began = time.time()
served = ship.reaches(older, 45)
s = ship.status()
finish(
    served,
    (
        f"after {time.time() - began:.0f} s the follower is {s['state']} at version {s['version']}, and is"
        f" {'' if s['source'] == relay.addr else 'not '}linked to the relay, which serves version"
        f" {relay.status()['version']}"
    ),
)
