"""A ship is in step over a link of 256 kbit/s that drops every 6 s. One commit changes a field in 20,000
records, which takes that link about 11 s, and nothing more is committed. A transfer goes on from its last
byte, so the ship must have that commit within 75 s.
CONTROL=1 leaves the drops out.
"""
import os
import random
import time

from scale_rig import fill, setting, ship
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish

KEYS, LIMIT = 20_000, setting("LIMIT", 75)
primary = Node("primary").init().primary("--cache-mb", 256)
link = ThinLink(primary, 100e6, buffer=128 << 10)
node = ship("ship", link.addr, "--cache-mb", 256)


def pair(i):
    seal = random.Random(i).randbytes(24).hex()
    return f"container/{i:06}", f'{{"seal":"{seal}","receipt":"{os.urandom(16).hex()}"}}'


assert node.reaches(fill(primary, range(KEYS), pair), 60)
link.rate = 32e3
link.drop()
time.sleep(3)
before, began = link.carried, time.time()
last = fill(primary, range(KEYS), pair, KEYS)
while not node.reaches(last, 6) and time.time() - began < LIMIT:
    if not CONTROL:
        link.drop()
arrived = node.reaches(last, 0)
finish(
    arrived,
    f"after {time.time() - began:.0f} s and {(link.carried - before) / 1e3:.0f} kB the ship "
    f"{'has' if arrived else 'still lacks'} the commit",
)
