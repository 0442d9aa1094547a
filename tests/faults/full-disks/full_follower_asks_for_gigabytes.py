"""A follower with a disk of 30 MB fills it with a version of 50 MB, and the primary replaces that data again
and again. The room that its status asks for must stay near the data's size. CONTROL=1 replaces nothing.
"""
from faults import CONTROL, Disk, own_mounts, put

own_mounts()
import os
import re

from rig import Node, finish, until

p = Node("p").init().primary()
f = Node("f", Disk("disk", 30).root).follower(p.addr)
asked = []


def asks_too_much():
    asked.extend(map(int, re.findall(r"free about (\d+) MiB", f.status()["state_reason"])))
    return max(asked, default=0) > 1000


for turn in range(1 if CONTROL else 3):
    assert isinstance(p.call("COMMIT", "DELRANGE", "k", "l"), int)
    for number in range(50):
        put(p, f"k{number:02}", os.urandom(1 << 20))
    until(asks_too_much, 4)
assert until(lambda: asks_too_much() or asked, 60), f.tail()
finish(not asks_too_much(), f"it asked for up to {max(asked)} MiB")
