"""A returning follower should be sent about what was edited in large values, and not the values.

That holds whether or not its source has restarted meanwhile. With CONTROL=1 it does not restart.
"""
# Takes minutes
import os
import random
import time

from faults import CONTROL
from rig import Node, finish

rng = random.Random(int(os.environ.get("SEED", 1)))
documents = {f"doc/{n:04}": rng.randbytes(200_000) for n in range(150)}


def overwrite(key):
    at = rng.randrange(190_000)
    documents[key] = documents[key][:at] + rng.randbytes(500) + documents[key][at + 500 :]
    return ["PUT", key, documents[key]]


def insert(key):
    at = rng.randrange(190_000)
    documents[key] = documents[key][:at] + rng.randbytes(500) + documents[key][at:]
    return ["PUT", key, documents[key]]


def rewrite(key):
    return ["PUT", key, documents[key]]


def move(key):
    return ["DEL", key, "PUT", f"moved/{key}", documents[key]]


p = Node("p").init().primary()
ships = [Node(name).follower(p.addr, "--source", p.addr) for name in ("before", "after")]
last = [p.call("COMMIT", "PUT", *each) for each in documents.items()][-1]
assert all(ship.reaches(last, 30) for ship in ships)
cost = {}
for edit in (overwrite, insert, rewrite, move):
    for ship in ships:
        ship.stop()
    last = [p.call("COMMIT", *edit(key)) for key in list(documents)][-1]
    time.sleep(25)  # longer than a source keeps every step
    for ship in ships:
        if ship.name == "after" and not CONTROL:
            p.kill()
            p.start()
        assert ship.start().reaches(last, 60)
        prefix = "moved/" if edit is move else ""
        assert all(ship.call("READ", prefix + key)[2] == [value] for key, value in documents.items())
        status = ship.status()
        both_ways = status["fleet_bytes_received"] + status["fleet_bytes_sent"]
        cost[edit.__name__, ship.name] = both_ways // len(documents)
finish(max(cost.values()) <= 16_000, f"bytes for each document of 200,000, with at most 500 new: {cost}")
