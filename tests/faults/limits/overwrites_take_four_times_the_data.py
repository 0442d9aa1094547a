"""A primary with default options and ample disk gets 50 MB of random keys and values, which are then
overwritten at random. Its directory must stay within 2.5 times the data. CONTROL=1 overwrites nothing.
"""
# Known issue: overwrites-swell
import os
import random

from rig import Client, Node, finish

MB, BATCH, MOST = 50, 500, 2.5
primary = Node("p").init().primary()
client = Client(primary.port, 120)
keys = [os.urandom(16) for _ in range(MB * 2**20 // 516)]


def write(some):
    assert client("MSET", *[word for key in some for word in (key, os.urandom(500))]) == b"OK"


for first in range(0, len(keys), BATCH):
    write(keys[first : first + BATCH])
peak = primary.disk_mb() / MB
for _ in range(0 if os.environ.get("CONTROL") else 4 * len(keys) // BATCH // 20):
    for _ in range(20):
        write(random.sample(keys, BATCH))
    peak = max(peak, primary.disk_mb() / MB)
    if peak > MOST:
        break
finish(peak <= MOST, f"the directory reached {peak:.2f} times the data")
