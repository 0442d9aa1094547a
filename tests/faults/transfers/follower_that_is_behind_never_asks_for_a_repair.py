"""A ship's link carries 8 Mbit/s, and the primary overwrites 8 MB of keys faster than that, so the ship
advances in deltas and is about ten seconds behind. One page of a record that nobody writes is bad on its
disk. A read finds that, and the status says so.

The ship must mend itself from the primary, which has the page and is feeding it all the time: it takes a few
kB.
CONTROL=1 has the same load on a link that carries it.
"""
import os
import threading
import time

from rot import spoil
from thin_link import ThinLink
from faults import CONTROL, read
from rig import Client, Node, finish, until

primary = Node("primary").init().primary()
link = ThinLink(primary)
ship = Node("ship").follower(link.addr, "--cache-mb", 16)
manifests = {f"manifest/{i:05}": os.urandom(300) for i in range(100_000)}
assert ship.reaches(primary.call("COMMIT", *[x for pair in manifests.items() for x in ("PUT", *pair)]), 30)


def load():
    client = Client(primary.port)
    for turn in range(10**9):
        keys = (f"position/{(turn * 100 + i) % 40_000:05}" for i in range(100))
        client("COMMIT", *[x for key in keys for x in ("PUT", key, os.urandom(200))])
        time.sleep(0.005)


threading.Thread(target=load, daemon=True).start()
link.rate = 0 if CONTROL else 1_000_000
time.sleep(10)
key = "manifest/50000"
assert until(lambda: spoil(ship, manifests[key][100:132]), 60, 1)
first, before, began = read(ship, key, 0), ship.status(), time.time()
mended = until(
    lambda: isinstance(reply := ship.call("READ", key), list) and reply[2] == [manifests[key]], 75, 0.5
)
after = ship.status()
finish(
    mended,
    f"after {time.time() - began:.0f} s and {after['deltas_applied'] - before['deltas_applied']} deltas the"
    " read gets"
    f" {str(ship.call('READ', key))[:7]!r};"
    f" the ship is {after['state']} with {after['damaged_ranges']} damaged"
    f" ranges and lags {after['lag_ms']} ms; at first it got {str(first)[:7]!r}",
)
