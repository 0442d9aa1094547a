"""A lone follower is in step over a link of 2 MB a second, under a light load on 2,000 short keys. One commit
then stores 48 MB of documents, of 16 kB each. The follower must get them once, and not again with the delta
that brings the commits made meanwhile.
CONTROL=1 stores the same bytes as values of 400.
"""
import os
import random
import time

from scale_rig import Load, fill, ship
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish

BYTES, VALUE = 48_000_000, 400 if CONTROL else 16_000
primary = Node("primary").init().primary("--cache-mb", 256)
link = ThinLink(primary, 2e6, buffer=128 << 10)
follower = ship("follower", link.addr, "--cache-mb", 256)
assert follower.reaches(fill(primary, range(2000), lambda i: (f"position/{i:05}", "0" * 200)), 30)
load = Load(
    primary, lambda n: ("COMMIT", "PUT", f"position/{random.randrange(2000):05}", f"{n:0200}"), 500, 10
)
time.sleep(3)
before, began = link.carried, time.time()
stored = fill(primary, range(BYTES // VALUE), lambda i: (f"document/{i:07}", os.urandom(VALUE)), 10**6)
assert follower.reaches(stored, 90)
first = time.time() - began
assert follower.reaches(load.version, 90)
carried = link.carried - before
finish(
    carried < 1.4 * BYTES,
    f"{BYTES / 1e6:.0f} MB of documents took {carried / 1e6:.1f} MB of the link; the follower had them after "
    f"{first:.0f} s, and the commits made meanwhile after {time.time() - began:.0f} s",
)
