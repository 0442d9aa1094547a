"""Two followers with small caches, one of them of release 0.5.0, are killed below a relay and miss 25 s of
scattered changes. The one of this release must come back by a blind delta, and read under a quarter of the
pages that the other does. Both must then have every value, also after one more kill.
CONTROL=1 leaves the first kill out.
"""
import random
import time

from faults import CONTROL
from previous import PREVIOUS
from rig import Client, Node, finish
from scale_rig import Load, fill, ship

KEYS = 500_000
primary = Node("primary").init().primary()


def pair(i, count=0):
    return b"k%08d" % i, b"%08d,%b" % (count, random.Random(i).randbytes(40).hex().encode().ljust(200, b"."))


def change(count):
    i = count * 7919 % KEYS
    return "COMMIT", "PUT", *pair(i, count + 1)


def check_every_change(node):
    client = Client(node.port)
    for *_, key, value in map(change, range(load.count)):
        assert (found := client("READ", key))[2] == [value], (node.name, key, found)


last = fill(primary, range(KEYS), pair)
relay = Node("relay").follower(primary.addr)
new, old = (ship(name, relay.addr, "--cache-mb", 6) for name in ("new", "old"))
old.stop()
old.program = [PREVIOUS]
old.start()
assert new.reaches(last, 100) and old.reaches(last, 100)
load = Load(primary, change, 1000, 10)
time.sleep(3)
if not CONTROL:
    new.kill(), old.kill()
time.sleep(25)
last = load.stop()
if not CONTROL:
    new.start(), old.start()
assert new.reaches(last, 100) and old.reaches(last, 100)
blind = new.status()["blind_deltas"]
reads = [node.status()["store"]["pages_read"] for node in (new, old)]
new.kill()
assert new.start().reaches(last, 100)
check_every_change(new), check_every_change(old)
finish(
    CONTROL or (blind == 1 and 4 * reads[0] < reads[1]),
    f"it had {blind} blind deltas; they read {reads} pages",
)
