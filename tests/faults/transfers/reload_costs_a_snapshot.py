"""Every value of a million is put again, and 2% differ. A follower of this release and one of 0.5.0 stay
connected. Two more are away until the primary has restarted. All must then have every value, and all but the
returning one of 0.5.0 must have exchanged under a tenth of a snapshot.
CONTROL=1 puts only those that differ.
"""
import random

from faults import CONTROL
from previous import PREVIOUS
from rig import Client, Node, finish
from scale_rig import fill

KEYS = 1_000_000
primary = Node("primary").init().primary()


def pair(i, edition=0):
    noise = random.Random(i * 2 + (edition and i % 50 == 7)).randbytes(20 + i % 9).hex().encode()
    return b"part/%08d" % i, b'{"id":%d,"lot":"%b","note":"stored dry, below deck"}' % (i, noise)


def exchanged(node):
    status = node.status()
    return status["fleet_bytes_received"] + status["fleet_bytes_sent"]


last = fill(primary, range(KEYS), pair)
nodes = live, old_live, away, old_away = [Node(name) for name in ("live", "old-live", "away", "old-away")]
old_live.program = old_away.program = [PREVIOUS]
for node in nodes:
    node.relays = False
    assert node.follower(primary.addr).reaches(last, 100)
snapshot, before = exchanged(old_away), [exchanged(live), exchanged(old_live)]
away.stop(), old_away.stop()

last = fill(primary, range(7, KEYS, 50) if CONTROL else range(KEYS), lambda i: pair(i, 1))
assert live.reaches(last, 100) and old_live.reaches(last, 100)
costs = [exchanged(live) - before[0], exchanged(old_live) - before[1]]
primary.stop()
primary.start()
for node in (away, old_away):
    assert node.start().reaches(last, 100)
costs.append(exchanged(away))
for node in nodes:
    client = Client(node.port)
    for key, value in (pair(i, 1) for i in range(0, KEYS, 251)):
        assert client("READ", key)[2] == [value], (node.name, key)
    assert node.status()["transfers_refused"] == 0, node.name
finish(max(costs) < snapshot / 10, f"they cost {[round(cost / snapshot, 3) for cost in costs]} of a snapshot")
