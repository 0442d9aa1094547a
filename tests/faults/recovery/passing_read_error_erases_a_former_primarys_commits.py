"""A single primary acknowledges 200 commits that its follower never gets, and crashes. The follower is
promoted, and the old primary is started as its follower. As it starts, its drive fails to read one block of
its log, and reads it well afterwards. The drive has kept every byte, so at the latest after a restart those
commits must be in its file of abandoned records.
CONTROL=1 fails no read.
"""
from faults import CONTROL, own_mounts, promote, put, read

own_mounts()
import contextlib
import glob
import os

from drive import Drive
from rig import Node, finish

drive = Drive("disk")
old = Node("old", drive.root).init().primary()
new = Node("new").follower(old.addr)
assert new.reaches(put(old, "cargo", "loaded"), 30)
new.stop()
for i in range(200):
    put(old, f"booking/{i}", "confirmed " * 100)
old.kill()
assert promote(new)[0] == 0
read(new.primary(), "cargo", 20)
version = put(new, "cargo", "sent")

os.remove(f"{old.dir}/primary.key")
with contextlib.nullcontext() if CONTROL else drive.unreadable(min(glob.glob(f"{old.dir}/log.*")), 4096):
    old.follower(new.addr)
old.stop()
followed = old.start().reaches(version, 30)
saved = sum(open(path).read().count("booking/") for path in glob.glob(f"{old.dir}/abandoned/*"))
finish(followed and saved == 200, f"{saved} of 200 acknowledged commits were saved; it follows: {followed}")
