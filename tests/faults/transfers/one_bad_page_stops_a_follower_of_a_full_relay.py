"""primary -> relay -> ship, which can reach only that relay. The relay's disk is full, but it forwards steps,
so the ship stays in step. Then a read on the ship meets one bad page, of a record that nobody writes.

Only that page's keys may suffer: the ship must go on getting the primary's commits, as it did a moment
before.
CONTROL=1 has no bad page.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()

import os
import threading
import time

from rot import spoil
from pair_rig import fill
from rig import Client, Node, finish, until

disk = Disk("disk", 300)
primary = Node("primary").init().primary()
relay = Node("relay", disk.root).follower(primary.addr)
ship = Node("ship").follower(relay.addr, "--source", relay.addr, "--cache-mb", 16)
manifests = {f"manifest/{i:05}": os.urandom(300) for i in range(100_000)}
assert ship.reaches(primary.call("COMMIT", *[x for pair in manifests.items() for x in ("PUT", *pair)]), 60)
time.sleep(20)  # until the relay has dropped its spool


def load():
    client = Client(primary.port)
    while True:
        client("COMMIT", "PUT", "position", os.urandom(20_000))
        time.sleep(0.05)


threading.Thread(target=load, daemon=True).start()
fill(disk)
assert until(lambda: relay.status()["state"] == "no_space", 60)
time.sleep(3)
assert ship.reaches(put(primary, "orders", "sail"), 20)

key = "manifest/50000"
if not CONTROL:
    assert spoil(ship, manifests[key][100:132])
first = ship.call("READ", key)
time.sleep(3)
reached = ship.reaches(put(primary, "orders", "divert"), 45)
s = ship.status()
finish(
    reached,
    f"the ship is {s['state']}, lags {s['lag_ms']} ms and has {s['damaged_ranges']} damaged ranges;"
    " the relay is"
    f" {relay.status()['state']}, and its own read of that key gets {str(relay.call('READ', key))[:4]!r}",
)
