"""One client pipelines overwrites on a disk with more than the documented margin. None may be refused.

SPARE_MB sets the free disk, where 200 MB of data are promised to need 37. CONTROL=1 leaves 300 MB.
A commit that room has held up for 5 s waits no more, so the machine must take a pipeline in less.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import random

from rig import TMP, Client, Err, Node, encode, finish

KEYS = 200_000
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
spare = 300 if CONTROL else int(os.environ.get("SPARE_MB", 45))
assert spare * 1e6 > os.stat(f"{p.dir}/data").st_blocks * 512 / 10 + 16e6
sh("fallocate", "-l", free() - spare * 1_000_000, f"{disk.root}/other")
client = Client(p.start().port)

refused = []
for _ in range(100):
    refused += refusals([puts([chance.randrange(KEYS)]) for _ in range(1000)])
finish(not refused, f"with {spare} MB spare, {len(refused)} of 100000 overwrites were refused {refused[:1]}")
