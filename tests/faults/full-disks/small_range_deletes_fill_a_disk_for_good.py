"""A primary's own data has filled its disk, and a client deletes old records, two to a range, to make room.

The node must still take a delete of everything, and then go on. CONTROL=1 leaves the small deletes out.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import random
import time

from rig import TMP, Client, Err, Node, encode, finish, until

KEYS = 20_000
chance = random.Random(1)
disk = Disk("p", 600)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def key(number):
    return b"k%08d" % number


def puts(numbers):
    return [word for number in numbers for word in ("PUT", key(number), chance.randbytes(1000))]


def refusals(commits):
    client.sock.sendall(b"".join(encode(["COMMIT", *commit]) for commit in commits))
    return [reply for reply in (client.reply() for _ in commits) if isinstance(reply, Err)]


def free():
    return os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize


client = Client(p.init().primary().port)
for first in range(0, KEYS, 500):
    assert not refusals([puts(range(first, first + 500))])
p.stop()
sh("fallocate", "-l", free() - 20_000_000, f"{disk.root}/other")
client = Client(p.start().port)

keys, refused = KEYS, 0
while refused < 3:
    if refusals([puts(range(keys, keys + 20))]):
        refused += 1
        time.sleep(0.7)
    else:
        keys += 20

starts = [] if CONTROL else list(range(0, keys, 4))
chance.shuffle(starts)
made = refused = 0
while starts and refused < 5:
    if refusals([["DELRANGE", key(starts[-1]), key(starts[-1] + 2)]]):
        refused += 1
        time.sleep(0.7)
    else:
        made, refused = made + 1, 0
        starts.pop()


def gets_out():
    emptied = until(lambda: not refusals([["DELRANGE", "", ""]]), 8, 1)
    return emptied and until(lambda: not refusals([puts([0])]), 10, 1)


out = gets_out()
if not out:
    p.stop()
    client = Client(p.start().port)
finish(
    out,
    f"after {made} small deletes, deleting everything and a put worked: {bool(out)};"
    f" after a restart: {bool(out or gets_out())}; {free() / 1e6:.2f} MB are free",
)
