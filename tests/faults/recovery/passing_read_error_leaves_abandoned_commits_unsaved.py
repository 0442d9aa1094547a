"""A single primary acknowledges 200 commits that its follower never gets, and is stopped. The follower is
promoted, and the old primary is started as its follower. For 3 s its drive fails to read one block of `data`,
and it reads it well afterwards. The drive has kept every byte, so at the latest after a restart all those
commits must be in its file of abandoned records.
CONTROL=1 fails no read.
"""
from faults import CONTROL, own_mounts, promote, put, read

own_mounts()
import contextlib
import glob
import os
import time
from pathlib import Path

from drive import Drive
from rig import Node, finish

drive = Drive("disk")
old = Node("old", drive.root).init().primary()
new = Node("new").follower(old.addr)
assert new.reaches(put(old, "cargo", "loaded"), 30)
new.stop()
bookings = {f"booking/{i:03}": os.urandom(200) for i in range(200)}
for key, value in bookings.items():
    put(old, key, value)
old.stop()
assert promote(new)[0] == 0
read(new.primary(), "cargo", 20)
version = put(new, "cargo", "sent")

os.remove(f"{old.dir}/primary.key")
data = Path(old.dir, "data")
with contextlib.nullcontext() if CONTROL else drive.unreadable(
    data, data.read_bytes().rindex(bookings["booking/100"])
):
    old.follower(new.addr)
    time.sleep(3)
old.stop()
followed = old.start().reaches(version, 30)
saved = sum(open(path).read().count("booking/") for path in glob.glob(f"{old.dir}/abandoned/*"))
finish(followed and saved == 200, f"{saved} of 200 acknowledged commits were saved; it follows: {followed}")
