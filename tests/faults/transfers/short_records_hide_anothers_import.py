"""A ship is away, and stays so. It has missed an import of 4 MB in ten commits. A depot has the import, and
misses only what follows: 300,000 short records that pack well, and 2,000 small commits. Sharing adds at most
a fifth to a follower's bytes, so the depot must not be sent the import again.
CONTROL=1 has the ship leave after the import.
"""
import os
import time

from scale_rig import fill, ship
from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary("--cache-mb", 256)
far, depot = ship("ship", primary.addr), ship("depot", primary.addr)
assert far.reaches(put(primary, "first", "1"), 30)
time.sleep(2)
if not CONTROL:
    far.stop()
imported = fill(primary, range(20_000), lambda i: (f"bulk/{i:07}", os.urandom(200)), 2000)
assert depot.reaches(imported, 60) and (not CONTROL or far.reaches(imported, 60))
time.sleep(2)
far.stop()
depot.stop()
time.sleep(6)
fill(primary, range(300_000), lambda i: (f"record/{i:06}", "in transit".ljust(120)), 50_000)
last = fill(primary, range(2000), lambda i: (f"small/{i % 100}", i), 1)
time.sleep(10)

assert depot.start().reaches(last, 90)
received = depot.status()["fleet_bytes_received"]
finish(received < 2e6, f"what it missed took the depot {received / 1e6:.2f} MB")
