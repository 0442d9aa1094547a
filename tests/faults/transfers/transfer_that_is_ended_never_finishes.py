"""A primary's data takes 54 MB, and its disk has about as much free. Its load changes a counter in random
records, and the steps for that fill a fiftieth of a link of 1 MB a second. An empty follower comes over that
link, which carries a snapshot in 50 s. It must get a version within 150 s.
CONTROL=1 gives the primary a large disk.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import base64
import hashlib
import random
import time

from scale_rig import Load, fill, logged, setting, ship
from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from rig import TMP, Node, finish, until

KEYS, LINK = setting("KEYS", 100_000), setting("LINK", 1e6)
disk = Disk("disk", 1000 if CONTROL else setting("DISK", 130))
primary = Node("primary", disk.root)
primary.state = f"{TMP}/primary.state"
primary.init().primary("--cache-mb", 32)


def pair(i, count=0):
    text = base64.b32encode(hashlib.shake_128(b"%d" % i).digest(500))
    return b"k%08d" % i, b'{"count":%d,"text":"%b"}' % (count, text)


fill(primary, range(KEYS), pair)
print(primary.status()["free_disk_bytes"] >> 20, "MiB are free")
load = Load(
    primary, lambda n: ("COMMIT", "PUT", *pair(random.randrange(KEYS), n)), setting("RATE", 4000), 200
)
link = ThinLink(primary, LINK, buffer=128 << 10)
if prefix := setting("SLICE", ""):
    set_slice(primary, "part", prefix)
    token = issue(primary, "follower", "part")
    follower = follow(new_ship("follower"), link.addr, token, "--source", link.addr, "--cache-mb", 256)
else:
    follower = ship("follower", link.addr, "--cache-mb", 256)
began = time.time()
while not follower.reaches(1, 5) and time.time() - began < 150:
    transfer = follower.status()["transfer"]
    print(f"{link.carried / 1e6:.0f} MB: {transfer['permille'] / 10}% of version {transfer['target']}")
took, carried = time.time() - began, link.carried
if until(lambda: follower.status()["state"] == "in_step", 15 if follower.reaches(1, 0) else 0):
    before = link.carried
    time.sleep(3)
    print(f"steps take {(link.carried - before) / 3e3:.0f} kB a second")
finish(
    follower.reaches(1, 0),
    f"after {took:.0f} s and {carried / 1e6:.0f} MB the follower is "
    f"{follower.status()['state']}; the primary ended {logged(primary, 'ends early')} transfers early",
)
