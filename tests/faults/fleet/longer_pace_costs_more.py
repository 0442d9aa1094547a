"""--pace promises more lag for fewer bytes, so no pace may cost more than a shorter one.

CONTROL=1 has no pace over 10 s.
"""
# Takes minutes
import json
import os
import random
import time

from faults import CONTROL
from rig import Client, Node, finish

rng, COUNT = random.Random(int(os.environ.get("SEED", 1))), 100_000


def record(number, status):
    facts = random.Random(number)
    value = {"booking": facts.randrange(10**8), "seal": f"{facts.getrandbits(64):016x}"}
    value |= {"usd": facts.randrange(10**6), "status": status}
    return "PUT", f"cargo/{number:06}", json.dumps(value)


p = Node("p").init().primary()
client = Client(p.port)
last = [
    client("COMMIT", *[x for n in range(at, at + 1000) for x in record(n, 0)]) for at in range(0, COUNT, 1000)
][-1]
paces = ("1s", "10s") if CONTROL else ("1s", "10s", "11s", "30s")
ships = {pace: Node(f"ship{pace}").follower(p.addr, "--source", p.addr, "--pace", pace) for pace in paces}


def received():
    assert all(ship.reaches(last, 90) for ship in ships.values())
    return [ship.status()["fleet_bytes_received"] for ship in ships.values()]


before = received()
for _ in range(600):
    last = client("COMMIT", *[x for _ in range(50) for x in record(rng.randrange(COUNT), rng.randrange(9))])
    time.sleep(0.1)
cost = [now - was for now, was in zip(received(), before)]
never_more = all(b <= 1.1 * a for a, b in zip(cost, cost[1:]))
finish(never_more, f"bytes at each pace: {dict(zip(ships, cost))}")
