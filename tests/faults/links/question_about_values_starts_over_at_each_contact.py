"""A ship was away while 6,000 documents of 2.1 kB were stored, each under a random key. It returns over a
link of 256 kbit/s that drops every 6 s, and nothing more is committed. A follower with only short contacts
still gets there, so it must have them within 90 s.
CONTROL=1 leaves the drops out.
"""
import os
import time
import uuid

from scale_rig import fill, setting, ship
from thin_link import ThinLink
from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary("--cache-mb", 256)
link = ThinLink(primary, 32e3, buffer=128 << 10)
node = ship("ship", link.addr, "--cache-mb", 256)
assert node.reaches(put(primary, "first", "1"), 60)
node.stop()
size = setting("VALUE", 2100)
last = fill(primary, range(6000), lambda _: (f"bill/{uuid.uuid4()}", os.urandom(64).hex().ljust(size)), 6000)
node.start()
before, began = link.carried, time.time()
while not node.reaches(last, 6) and time.time() - began < 90:
    if not CONTROL:
        link.drop()
arrived = node.reaches(last, 0)
finish(
    arrived,
    f"after {time.time() - began:.0f} s and {(link.carried - before) / 1e3:.0f} kB the ship "
    f"{'has' if arrived else 'still lacks'} them;"
    f" the primary began {primary.status()['bodies_encoded']} bodies",
)
