"""A slice is widened twice while nothing is committed. The primary's volume is rolled back to just before
that, which loses no commit. The operator sets the slice to other ranges, and that succeeds. When the ship
calls, that confirmed change must hold, and the ship get nothing more of the withdrawn range. HOW=copy and
HOW=backup go back by `restore`.
CONTROL=1 makes a few commits before the last `slice set`.
"""
import os

from faults import CONTROL, Disk, copy_out, own_mounts, read

own_mounts()
from command_rig import at, commit, do, run, value
from ship_rig import follow, issue, set_slice
from rig import TMP, Node, finish, until

how, disk = os.environ.get("HOW", "volume"), Disk("disk", 100)
primary = Node("primary", disk.root).init().primary()
commit(primary, "PUT", "a/1", "own", "PUT", "b/1", "old", "PUT", "c/1", "old", "PUT", "d/1", "own")
set_slice(primary, "aurora", "a/")
ship = follow(Node("ship"), primary.addr, issue(primary, "aurora", "aurora"))
assert until(lambda: value(ship, "a/1") == b"own", 30)
do("backup", at(primary), f"{TMP}/backup"), primary.stop()
put_back = disk.snapshot() if how == "volume" else copy_out(primary.dir, primary.state)
read(primary.start(), "a/1")
set_slice(primary, "aurora", "a/", "b/"), set_slice(primary, "aurora", "a/", "b/", "c/")
assert until(lambda: value(ship, "c/1") == b"old", 30)
ship.stop(), primary.stop(), put_back()
if how != "volume":
    source = ["--from", f"{TMP}/backup", "--force"] * (how == "backup")
    do("restore", primary.dir, "--state-dir", primary.state, "--patience", "1s", *source)
read(primary.start(), "a/1")
for _ in range(5 * CONTROL):
    commit(primary, "PUT", "other", 1)
set_slice(primary, "aurora", "a/", "d/")
run("token", "confirm", "--address", at(primary))
version = commit(primary, "PUT", "b/1", "after the withdrawal", "PUT", "a/1", "new")
assert ship.start().reaches(version, 30)
holds = until(lambda: value(ship, "d/1") == b"own", 10)
do("slice", "list", "--address", at(primary))
finish(
    holds,
    f"the ship reads {str(value(ship, 'b/1'))[:40]} in the withdrawn range,"
    f" and {str(value(ship, 'd/1'))[:40]} in its new one",
)
