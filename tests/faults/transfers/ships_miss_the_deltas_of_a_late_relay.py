"""A relay's `--max-rate` is below the rate of the primary's steps, so it moves on by a delta every few
seconds. It feeds a ship with one slice, and a second relay that feeds a ship with another. While the load
lasts, each ship must move on about as often as the relay. Where the load is slow the relay takes steps
between its deltas, more often than slices are signed, and a ship must then show most of the deltas' own
versions.

CONTROL=1 has the first relay feed both ships. SAME=1 gives both one slice, PACE paces the first, and
PAUSE=0.05 slows the load.
"""
# Takes minutes
# Needs idle cores
import os
import random
import re
import threading
import time

from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from rig import Client, Node, finish

SAME = os.environ.get("SAME")
PACE = ["--pace", os.environ["PACE"]] if "PACE" in os.environ else []
p = Node("p").init().primary("--log-level", "debug")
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
        time.sleep(float(os.environ.get("PAUSE", 0.02)))


threading.Thread(target=load, daemon=True).start()
time.sleep(15)
seen = {node: set() for node in (relay, near, far)}
end = time.time() + 60
while time.time() < end:
    for node, versions in seen.items():
        versions.add(node.call("VERSION")[0])
    time.sleep(0.1)
assert len(seen[relay]) > 5
sent = map(int, re.findall(r'sending "relay" version (\d+) as a delta', open(p.log).read()))
deltas = [version for version in sent if min(seen[relay]) <= version <= max(seen[relay])]


def keeps_up(ship):
    as_often = len(seen[ship]) > min(len(seen[relay]) * 2 / 3, 20)
    return as_often or len(seen[ship] & set(deltas)) > max(len(deltas), 5) * 2 / 3


finish(
    keeps_up(near) and keeps_up(far),
    f"in 60 s and {len(deltas)} deltas "
    + ", ".join(
        f"{n.name} moved {len(v) - 1} times and lags {n.status()['lag_ms']} ms" for n, v in seen.items()
    ),
)
