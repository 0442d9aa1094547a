"""A ship with --max-rate 50kB was away while 100,000 documents of 2.1 kB were stored, each under a random
key. In its first 20 s back it must receive no more than that rate allows.
CONTROL=1 makes the documents 1.9 kB.
"""
import os
import time
import uuid

from scale_rig import fill, ship
from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary("--cache-mb", 1024)
link = ThinLink(primary, 100e6, buffer=128 << 10)
node = ship("ship", link.addr, "--cache-mb", 64, "--max-rate", "50kB")
assert node.reaches(put(primary, "first", "1"), 60)
node.stop()
keys = sorted(f"bill/{uuid.uuid4()}" for _ in range(100_000))
fill(primary, keys, lambda key: (key, os.urandom(200).hex().ljust(1900 if CONTROL else 2100)))
before, began = link.carried, time.time()
node.start()
time.sleep(20)
carried, allowed = link.carried - before, 50e3 * (time.time() - began)
finish(
    carried < 1.5 * allowed, f"it received {carried / 1e6:.2f} MB, where its rate allows {allowed / 1e6:.2f}"
)
