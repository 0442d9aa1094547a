"""A relay has no pace, but its `--max-rate` is below the rate of the primary's steps, so it moves on by a
delta every few seconds. A whole follower and a ship with a slice both have it as their `--source`. While the
load lasts, the ship must move on as the other two do.

CONTROL=1 leaves out the relay's rate.
"""
# Takes minutes
import os
import random
import threading
import time

from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import Client, Node, finish

p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "own/1", "cargo")
set_slice(p, "aurora", "own/")
relay = Node("relay").follower(p.addr, *([] if CONTROL else ["--max-rate", "2Mbit"]))
whole = new_ship("whole").follower(relay.addr, "--source", relay.addr)
ship = follow(new_ship("ship"), relay.addr, issue(p, "aurora", "aurora"), "--source", relay.addr)
assert ship.reaches(version, 30) and whole.reaches(version, 30)


def load():
    client = Client(p.port)
    while True:
        hot = [w for _ in range(40) for w in ("PUT", f"other/{random.randrange(3000)}", os.urandom(500))]
        client("COMMIT", "PUT", "own/1", time.time(), *hot)
        time.sleep(0.02)


threading.Thread(target=load, daemon=True).start()
time.sleep(15)
seen = {node: set() for node in (relay, whole, ship)}
end = time.time() + 90
while time.time() < end:
    for node, versions in seen.items():
        versions.add(node.call("VERSION")[0])
    time.sleep(0.1)
print(ship.status()["state"], ship.status()["state_reason"])
assert len(seen[relay]) > 5
finish(
    len(seen[ship]) > min(len(seen[relay]) / 2, 20),
    "in 90 s "
    + ", ".join(
        f"{n.name} moved {len(v) - 1} times and lags {n.status()['lag_ms']} ms" for n, v in seen.items()
    ),
)
