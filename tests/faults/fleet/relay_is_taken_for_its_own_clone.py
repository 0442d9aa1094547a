"""A relay is called a clone of itself when the primary is restarted twice, and `promote` is then
refused for the id that it left behind.

A primary feeds a relay, which feeds a depot. Nothing is cloned. The primary is stopped for 2 s and started,
twice, 3 s apart. No follower may get a new id, and `promote` must exit 0 after the primary's crash.
CONTROL=1 leaves 12 s between the restarts. RESTARTS=N gives another number of them.
"""
import json
import os
import time

from faults import CONTROL, promote, put
from rig import Node, finish

primary, relay, depot = Node("primary").init().primary("--max-children", 1), Node("relay"), Node("depot")
for node, other in ((relay, depot), (depot, relay)):
    assert node.follower(f"{primary.addr},{other.addr}").reaches(put(primary, "first", 1), 20)
time.sleep(2)
for _ in range(int(os.environ.get("RESTARTS", 2))):
    primary.stop()
    time.sleep(2)
    primary.start()
    time.sleep(12 if CONTROL else 3)
last = put(primary, "last", 1)
assert relay.reaches(last, 20) and depot.reaches(last, 20)
time.sleep(2)
rows = sorted(row["name"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"])
primary.kill()
time.sleep(2)
code, said = promote(depot)
print(said)
finish(rows == ["depot", "relay"] and code == 0, f"the primary lists {rows}, and promote exits {code}")
