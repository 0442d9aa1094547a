"""A relay keeps 1,990 slices of 256 scattered ranges ready. The primary signs them all in one batch and then
rests, so a ship with a small slice and no pace lags by ten seconds.
"""
# Needs idle cores
# Takes minutes
import os
import random
import time

from faults import CONTROL
from rig import Client, Node, finish, until
from scale_rig import Load, fill, setting
from ship_rig import follow, issue, new_ship, set_slice

KEYS, SLICES = 200_000, 0 if CONTROL else setting("SLICES", 1990)


def key(number):
    return f"cargo/{number:06}"


primary = Node("primary").init().primary("--max-children", 1)
fill(primary, range(KEYS), lambda number: (key(number), os.urandom(50).hex()))
relay = Node("relay").follower(primary.addr)
client = Client(primary.port)
for slice_number in range(SLICES):
    starts = random.sample(range(0, KEYS, 10), 256)
    ranges = [word for start in starts for word in ("RANGE", key(start), key(start + 5))]
    assert client("SLICE", "SET", f"s{slice_number}", *ranges) == b"OK"
set_slice(primary, "own", "own/")
ship = follow(new_ship("ship"), relay.addr, issue(primary, "ship", "own"))
assert until(lambda: ship.status().get("state") == "in_step", 30)

# A relay keeps a slice ready for a day after anybody has asked for it.
for first in range(0, SLICES, 10):
    askers = {number: Client(relay.port, 60) for number in range(first, min(first + 10, SLICES))}
    for number, asker in askers.items():
        asker.send("BACKUP", "SLICE", f"s{number}")
    for asker in askers.values():
        asker.reply(), asker.close()
load = Load(primary, lambda n: ("COMMIT", "PUT", "own/a", n, "PUT", key(random.randrange(KEYS)), n), 100)
lags, end = [], time.time() + 30
while time.time() < end:
    lags.append(ship.status()["lag_ms"] / 1000)
    time.sleep(0.1)
lags.sort()
finish(
    lags[-1] < 6 and ship.reaches(load.stop(), 10),
    f"beside {SLICES} slices the ship lagged by {lags[len(lags) // 2]:.1f} s, and at most {lags[-1]:.1f}",
)
