"""A load changes a counter in random records, and every 10 s a job rewrites a table of 5 MB that packs well.
A follower is in step, on under a tenth of its link of 1 MB a second. That link is then silent once, for 15 s.
The follower must be in step again within 100 s.
CONTROL=1 leaves the outage out, and TABLE=3000 makes the table smaller.
"""
import base64
import hashlib
import random
import time

from scale_rig import Load, fill, logged, setting, ship
from thin_link import ThinLink
from faults import CONTROL
from rig import Node, finish, until

KEYS, TABLE = 100_000, setting("TABLE", 5000)
primary = Node("primary").init().primary()
link = ThinLink(primary, 200e6, buffer=128 << 10)
follower = ship("follower", link.addr)


def pair(i, count=0):
    text = base64.b32encode(hashlib.shake_128(b"%d" % i).digest(500))
    return b"k%08d" % i, b'{"count":%d,"text":"%b"}' % (count, text)


def table(turn):
    rows = [word for i in range(TABLE) for word in ("PUT", f"tariff/{turn}/{i:05}", f"{i} " * 250)]
    return "COMMIT", "DELRANGE", "tariff/", "tariff0", *[word[:1000] for word in rows]


def in_step():
    return follower.status()["state"] == "in_step"


assert follower.reaches(fill(primary, range(KEYS), pair), 60)
link.rate = 1e6
counters = Load(primary, lambda n: ("COMMIT", "PUT", *pair(random.randrange(KEYS), n)), 4000, 100)
job = Load(primary, table, 0.1)
before = link.carried
time.sleep(13)
assert until(in_step, 5)
calm, link.silent = (link.carried - before) / 13e3, not CONTROL
time.sleep(15)
before, began, link.silent = link.carried, time.time(), False
time.sleep(3)
right = until(in_step, setting("LIMIT", 100), 0.2)
took = time.time() - began
finish(
    right,
    f"{took:.0f} s after the outage its lag is {follower.status()['lag_ms'] / 1000:.0f} s, after "
    f"{logged(primary, 'as a delta')} long deltas; it took {calm:.0f} kB/s before, and "
    f"{(link.carried - before) / took / 1e3:.0f} since",
)
