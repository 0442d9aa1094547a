"""A slice is narrowed, and the primary's volume and clock are then rolled back to before that. The operator
widens the slice, and the primary restarts before the ship calls. The ship must get its new range, or the
primary must say that it needs the operator.
CONTROL=1 leaves the clock right.
"""
import glob

from faults import CONTROL, Disk, own_mounts, read

own_mounts()
from command_rig import commit, value
from rig import BIN, Node, finish, until
from ship_rig import follow, issue, set_slice

(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
disk = Disk("disk", 100)
primary = Node("primary", disk.root).init().primary()
commit(primary, "PUT", "a/1", "own", "PUT", "b/1", "own")
set_slice(primary, "aurora", "a/", "c/")
token = issue(primary, "aurora", "aurora")
primary.stop()
roll_back = disk.snapshot()
read(primary.start(), "a/1")
set_slice(primary, "aurora", "a/")
ship = follow(Node("ship"), primary.addr, token)
assert until(lambda: value(ship, "a/1") == b"own", 60)
ship.stop(), primary.stop(), roll_back()

if not CONTROL:
    primary.program = ["env", f"LD_PRELOAD={library}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    primary.program += ["FAKETIME_FORCE_MONOTONIC_FIX=0", BIN]
read(primary.start(), "a/1")
set_slice(primary, "aurora", "a/", "b/")
primary.stop(), read(primary.start(), "a/1")
commit(primary, "PUT", "a/1", "new")
ship.start()
assert until(lambda: value(ship, "a/1") == b"new" or primary.status()["tokens_held"], 60)
finish(
    value(ship, "b/1") == b"own" or primary.status()["tokens_held"],
    f"in its new range the ship reads {str(value(ship, 'b/1'))[:40]}",
)
