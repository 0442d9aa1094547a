"""A primary's machine is rolled back twice to one snapshot, and starts with the same clock each time. So it
can skip to the same numbers. A ship of the first run must keep what it has, and fence the second. CONTROL=1
leaves the clock right.
"""
from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
import glob
import time

from rig import BIN, Node, finish, until

disk = Disk("disk")
primary = Node("primary", disk.root).init().primary()
put(primary, "k", "old")
primary.stop()
roll_back = disk.snapshot()
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
if not CONTROL:
    clock = time.strftime("FAKETIME=@%Y-%m-%d %H:%M:%S", time.localtime(time.time() + 2))
    primary.program = ["env", f"LD_PRELOAD={library}", clock, "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    primary.program += ["FAKETIME_FORCE_MONOTONIC_FIX=0", BIN]
ship = Node("ship").follower(primary.start().addr)
assert ship.reaches(put(primary, "k", "lost"), 20)
before = read(ship, "k")
ship.stop(), primary.kill()
roll_back()
read(primary.start(), "k")
other = put(primary, "k", "other")
ship.start()
fenced = until(lambda: primary.status()["state"] == "fenced", 20)
finish(
    fenced and read(ship, "k") == before,
    f"the primary gave out {other}, and the ship reads {read(ship, 'k')}",
)
