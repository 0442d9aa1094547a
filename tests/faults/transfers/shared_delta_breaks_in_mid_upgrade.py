"""Three ships share the primary's delta below two relays that read their disks. The primary is killed
part way. One relay and one ship are of the release before, and with OLD_PRIMARY=1 so is the primary.

Each ship should keep what it has, and get only the rest. CONTROL=1 kills nothing.
"""
import os
import time

from faults import CONTROL
from previous import PREVIOUS
from rig import Node, finish, until
from scale_rig import fill, logged, setting
from thin_link import ThinLink

KEYS, CHANGED, VALUE_BYTES = 40_000, 24_000, 400


def put(keys):
    return fill(primary, keys, lambda n: (f"k{n:06}", os.urandom(VALUE_BYTES)))


def join(name, source, old, *options):
    node = Node(name)
    node.program = [PREVIOUS] if old else []
    node.follower(source, "--source", source, *options)
    assert node.reaches(version, 60)
    return node


primary = Node("primary")
primary.program = [PREVIOUS] if setting("OLD_PRIMARY", 0) else []
link = ThinLink(primary.init().primary())
version = put(range(KEYS))
relays = [join(f"relay{n}", link.addr, n == 0, "--cache-mb", 4) for n in range(2)]
ships = [join(f"ship{n}", relays[n > 0].addr, n == 2) for n in range(3)]
for ship in ships:
    ship.stop()
version = put([n for n in range(KEYS) if n * 7919 % KEYS < CHANGED])
time.sleep(21)  # until no step or body of those commits is kept
version = put([0])
assert all(relay.reaches(version, 60) for relay in relays)

link.rate = 2e6
for ship in ships:
    ship.start()
missed = CHANGED * VALUE_BYTES
assert until(lambda: min(ship.status()["fleet_bytes_received"] for ship in ships) > missed / 3, 60)
if not CONTROL:
    primary.kill()
    link.drop()
    primary.start()
version = put([1])
arrived = all(ship.reaches(version, 90) for ship in ships)
one_root = until(lambda: len({node.status()["root_hash"] for node in [primary, *ships]}) == 1, 10)
received = [round(ship.status()["fleet_bytes_received"] / missed, 2) for ship in ships]
rests = [logged(relay, "resuming the transfer") for relay in relays]
finish(
    arrived and one_root and max(received) < 1.35 and (CONTROL or all(rests)),
    f"the ships received {received} times what they had missed, and the relays resumed {rests} transfers",
)
