"""A relay's `--max-rate` is below the rate of the primary's steps, so it moves on by a delta every few
seconds. It feeds a ship with one slice, and a second relay that feeds a ship with another. While the load
lasts, each ship must move on about as often as the relays do.

CONTROL=1 has the first relay feed both ships. SAME=1 gives both one slice, and PACE paces the first.
"""
# Known issue: late-relay
import os
import random
import threading
import time

from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import Client, Node, finish

SAME = os.environ.get("SAME")
PACE = ["--pace", os.environ["PACE"]] if "PACE" in os.environ else []
p = Node("p").init().primary()
version = p.call("COMMIT", "PUT", "a/1", "cargo", "PUT", "b/1", "cargo")
set_slice(p, "a", "a/"), set_slice(p, "b", "b/")
relay = Node("relay").follower(p.addr, "--max-rate", "2Mbit")
lower = relay if CONTROL else Node("lower").follower(relay.addr, "--source", relay.addr)
near = follow(new_ship("near"), relay.addr, issue(p, "near", "a"), "--source", relay.addr, *PACE)
far = follow(new_ship("far"), lower.addr, issue(p, "far", "a" if SAME else "b"), "--source", lower.addr)
assert near.reaches(version, 30) and far.reaches(version, 30)


def load():
    client = Client(p.port)
    while True:
        hot = [w for _ in range(40) for w in ("PUT", f"other/{random.randrange(3000)}", os.urandom(500))]
        client("COMMIT", "PUT", "a/1", time.time(), "PUT", "b/1", time.time(), *hot)
        time.sleep(0.02)


threading.Thread(target=load, daemon=True).start()
time.sleep(15)
seen = {node: set() for node in (relay, near, far)}
end = time.time() + 60
while time.time() < end:
    for node, versions in seen.items():
        versions.add(node.call("VERSION")[0])
    time.sleep(0.1)
assert len(seen[relay]) > 5
finish(
    min(len(seen[near]), len(seen[far])) > min(len(seen[relay]) * 2 / 3, 20),
    "in 60 s "
    + ", ".join(
        f"{n.name} moved {len(v) - 1} times and lags {n.status()['lag_ms']} ms" for n, v in seen.items()
    ),
)
