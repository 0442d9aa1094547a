"""The rule of the disk's room, on a real file system.

A primary has 40 MB of data, and the documented margin. Its follower also has room for the pages that a
catch-up replaces. A random mix of hot and spread overwrites, IDs, deletes, pins and stops of the follower
must be refused nothing. Then the data grows until the primary's disk is full. After a delete, it must take
commits again, and the follower must get them.
SEED chooses the mix. CONTROL=1 leaves the disks roomy.
"""
# Takes minutes
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import random
import time

from rig import TMP, Client, Err, Node, encode, finish, until

KEYS = 40_000
chance = random.Random(int(os.environ.get("SEED", 1)))
disks = Disk("p", 400), Disk("f", 400)
p, f = Node("p", disks[0].root), Node("f", disks[1].root)
p.state, f.state = f"{TMP}/p.state", f"{TMP}/f.state"


def key(number):
    return b"k%08d" % number


def put(number):
    return ["PUT", key(number), chance.randbytes(1000)]


def refusals(commits):
    client.sock.sendall(b"".join(encode(["COMMIT", *commit]) for commit in commits))
    return [reply for reply in (client.reply() for _ in commits) if isinstance(reply, Err)]


client = Client(p.init().primary().port)
for first in range(0, KEYS, 500):
    assert not refusals([[word for number in range(first, first + 500) for word in put(number)]])
assert f.follower(p.addr).reaches(p.call("VERSION")[0], 30)
for node, disk in zip((f, p), reversed(disks)):
    node.stop()
    used = os.stat(f"{node.dir}/data").st_blocks * 512
    spare = os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize - used // 10 - 16_000_000
    spare -= used if node is f else 0
    if not CONTROL:
        sh("fallocate", "-l", spare, f"{disk.root}/other")
client = Client(p.start().port)
f.start()


def some_commits(kind):
    if kind == "deletes":
        first = chance.randrange(KEYS - 100)
        return [["DELRANGE", key(first), key(first + 100)], *(put(first + n) for n in range(100))]
    numbers = [chance.randrange(50 if kind == "hot" else KEYS) for _ in range(100)]
    return [
        (["ID", chance.randbytes(16), "SINCE", 1] if kind == "ids" else []) + put(number)
        for number in numbers
    ]


refused = []
for _ in range(12):
    kind = chance.choice(["hot", "spread", "ids", "deletes"])
    if chance.random() < 0.4:
        p.call("PIN", 60_000)
    away = chance.random() < 0.3
    if away:
        f.kill()
    for _ in range(50):
        refused += [f"{kind}: {reply}" for reply in refusals(some_commits(kind))]
        time.sleep(0.01)
    if away:
        f.start()
kept_up = f.reaches(p.call("VERSION")[0], 60)

for first in range(KEYS, 2 * KEYS, 100):
    if refusals([put(first + n) for n in range(100)]):
        break
deleted = until(lambda: not refusals([["DELRANGE", key(KEYS // 2), ""]]), 30, 0.5)
goes_on = until(lambda: not refusals([put(n) for n in range(100)]), 30, 0.5)
follows = f.reaches(p.call("VERSION")[0], 60)
finish(
    not refused and kept_up and deleted and goes_on and follows,
    (
        f"within the margin {len(refused)} commits were refused {refused[:1]}, and the follower kept up:"
        f" {bool(kept_up)}; once full, a delete worked: {bool(deleted)}, commits went on: {bool(goes_on)},"
        f" and the follower got them: {bool(follows)}"
    ),
)
