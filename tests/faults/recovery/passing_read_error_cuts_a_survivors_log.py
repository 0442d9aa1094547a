"""A pair's standby is lost, and the primary takes over and commits alone: bookings, and then 90 scans of 1
MiB. It crashes. As it starts again, its drive fails to read one block of its log, and reads it well
afterwards. The drive has kept every byte, so after another restart and `takeover --force` every acknowledged
commit must be there.
CONTROL=1 fails no read.
"""
from faults import CONTROL, own_mounts, put, read

own_mounts()
import contextlib
import glob
import os
import time

from drive import Drive
from group_rig import Pair, takeover
from rig import Node, finish

BOOKING = b"confirmed " * 100
drive = Drive("disk", mb=4000)
survivor, lost = Node("m1", drive.root).init(), Node("m2")
Pair(nodes=[survivor, lost], options=())
lost.kill()
assert takeover(survivor)[0] == 0
keys = [f"booking/{i}" for i in range(200)]
for key in keys:
    put(survivor, key, BOOKING)
for i in range(90):
    last = put(survivor, f"scan/{i}", os.urandom(1 << 20))
time.sleep(2)
survivor.kill()


def log_bytes():
    return sum(map(os.path.getsize, glob.glob(f"{survivor.dir}/log.*")))


def bookings_left():
    read(survivor, keys[0], 15)
    reply = survivor.call("READ", *keys)
    return reply[2].count(BOOKING) if isinstance(reply, list) else reply


before = log_bytes()
with contextlib.nullcontext() if CONTROL else drive.unreadable(min(glob.glob(f"{survivor.dir}/log.*")), 4096):
    survivor.start()
survivor.kill()
after = log_bytes()
code, said = takeover(survivor.start(), "--force")
print("takeover --force:", code, said)
if bookings_left() == len(keys):
    finish(survivor.call("VERSION")[0] >= last, "every acknowledged commit is there")
survivor.kill()
print("restore:", *survivor.tool("restore", "--force", "--accept-damage", "--patience", "1s"))
survivor.primary()
finish(
    False,
    f"the start cut the log from {before} to {after} bytes;"
    f" after a forced restore {bookings_left()} of 200 bookings are left",
)
