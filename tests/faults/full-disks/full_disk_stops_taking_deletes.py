"""A primary's own data has filled its disk, and a client deletes half of the keys with DEL, to make room.

It must take them, with retries, and then go on. CONTROL=1 frees 20 MB first.
"""
# Takes minutes
# Needs idle cores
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

if CONTROL:
    sh("truncate", "-s", "-20M", f"{disk.root}/other")
numbers = chance.sample(range(keys), keys // 2)
made = 0
while made < len(numbers) and until(lambda: not refusals([["DEL", key(numbers[made])]]), 20, 0.7):
    made += 1
goes_on = until(lambda: not refusals([puts([0])]), 5, 1)
finish(
    made == len(numbers) and goes_on,
    f"{made} of {len(numbers)} deletes were taken, each tried for 20 s; a put then worked: {bool(goes_on)}",
)
