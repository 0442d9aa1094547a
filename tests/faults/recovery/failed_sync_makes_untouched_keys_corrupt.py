"""Half of a primary's documents are deleted, and its device stops taking writes while the cleaner moves the
others. The node says `failed`. Reads must go on, also once the kernel has dropped its copy of the data file:
nothing that was ever synced has been harmed.
CONTROL=1 deletes nothing, so that the failure meets a commit and not the cleaner.
"""
from faults import CONTROL, own_mounts, read

own_mounts()
import os

from thin_disk import ThinDisk, evict
from rig import Client, Node, finish, until

disk = ThinDisk(500)
p = Node("p", disk.root).init().primary("--cache-mb", 16)
documents = {b"scan/%04d" % i: os.urandom(50_000) for i in range(1600)}
keys = list(documents)
for first in range(0, len(keys), 100):
    words = [w for key in keys[first : first + 100] for w in ("PUT", key, documents[key])]
    assert isinstance(p.call("COMMIT", *words), int)
if not CONTROL:
    assert isinstance(p.call("COMMIT", *[w for key in keys[1::2] for w in ("DEL", key)]), int)
    keys = keys[::2]
p.stop()


def unreadable():
    client = Client(p.port)
    return [reply for key in keys if (reply := client("READ", key))[2] != [documents[key]]]


with disk.pool_full():
    read(p.start(), keys[0], 20)
    if CONTROL:
        p.call("COMMIT", "PUT", "new", os.urandom(10 << 20))
    assert until(lambda: p.status()["state"] == "failed", 60)
    print(p.status()["state_reason"])
evict(f"{p.dir}/data")
refused = unreadable()
p.kill()
read(p.start(), keys[0], 20)
finish(
    not refused,
    f"{len(refused)} of {len(keys)} documents could not be read, and {len(unreadable())} after a restart"
    + "".join(f": {reply}" for reply in refused[:1]),
)
