"""A primary with 60 MB of data has 8 MB of its disk to spare, and its keys are overwritten with values of the
same size. Commits must go on, or at least a delete must be accepted. CONTROL=1 leaves it 60 MB.
"""
# Takes minutes
import os
import shutil
import time

from faults import CONTROL, Disk, own_mounts, sh

own_mounts()
import random

from rig import TMP, Client, Node, finish

disk, keys = Disk("disk", 250), 60000
p = Node("p", disk.root)
p.state = f"{TMP}/p.state"
p.init().primary("--cache-mb", 16)
c = Client(p.port, 60)


def write(ids):
    return c("COMMIT", *[w for i in ids for w in ("PUT", f"k{i:07}", os.urandom(1000))])


for i in range(0, keys, 200):
    assert isinstance(write(range(i, i + 200)), int)
p.stop(), p.start(), time.sleep(2)
spare = int(os.environ.get("SPARE", 60 if CONTROL else 8))
sh("fallocate", "-l", shutil.disk_usage(disk.root).free - (spare << 20), f"{disk.root}/other")
c, done, last, end = Client(p.port, 60), 0, time.time(), time.time() + 70
while time.time() < end and time.time() - last < 20:
    if isinstance(reply := write(random.sample(range(keys), 50)), int):
        done, last = done + 50, time.time()
stuck = time.time() - last >= 20
deleted = c("COMMIT", "DELRANGE", "", "k0030000")
if stuck:
    p.stop(), p.start(), time.sleep(5)
    print(
        "after a restart:", p.call("COMMIT", "DELRANGE", "", "k0030000"), "|", p.status().get("state_reason")
    )
finish(
    not stuck,
    (
        f"{done} overwrites with {spare} MB spare;"
        f" {'then only ' + reply[:7] + ' for 20 s' if stuck else 'never stuck'}; a delete got"
        f" {str(deleted)[:7]}"
    ),
)
