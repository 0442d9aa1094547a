"""A primary has 100 MB free, and a follower on a slow link begins its snapshot. A commit of 30 MB, which fits
without the spool, must still be taken: a transfer gives way to commits. Default settings.

CONTROL=1 starts no follower.
"""
from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import os
import time

from rig import TMP, Client, Node, finish, until

disk = Disk("p", 500)
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"


def free():
    return os.statvfs(disk.root).f_bavail * os.statvfs(disk.root).f_frsize


client = Client(p.init().primary().port)
for start in range(0, 120_000, 500):
    puts = [word for n in range(start, start + 500) for word in ("PUT", b"k%08d" % n, os.urandom(1000))]
    assert isinstance(client("COMMIT", *puts), int)
p.stop()
sh("fallocate", "-l", free() - 100_000_000, f"{disk.root}/other")
client = Client(p.start().port)
if not CONTROL:
    Node("ship").follower(p.addr, "--max-rate", "20kB")
    assert until(lambda: p.status()["spool_bytes"] > 0, 20)
time.sleep(4)
large = ["PUT", "a", os.urandom(15_000_000), "PUT", "b", os.urandom(15_000_000)]
replies = []
taken = until(lambda: replies.append(client("COMMIT", *large)) or isinstance(replies[-1], int), 20, 1)
spool = p.status()["spool_bytes"] / 1e6
finish(
    taken, f"try {len(replies)} gave {replies[-1]}; spools have {spool:.0f} MB, {free() / 1e6:.0f} MB free"
)
