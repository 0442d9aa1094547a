"""A slice is widened, and the primary's volume and clock are then rolled back to before that, which loses no
commit. The operator sets the slice to other ranges, and that succeeds. When the ship calls, it must get
nothing more of the withdrawn range: either that change holds, or the primary says that it needs the operator,
and a repeat of the change then holds. So it is too for a removal, and across a restart.
CONTROL=1 leaves the clock right.
"""
import glob

from faults import CONTROL, Disk, own_mounts, read

own_mounts()
from command_rig import at, commit, do, run, value
from rig import BIN, Node, finish, until
from ship_rig import follow, issue, set_slice


def narrow():
    set_slice(primary, "aurora", "a/", "d/")


def remove():
    run("slice", "remove", "sold", "--address", at(primary))


def leaked(node):
    return value(node, "b/1") == b"after the withdrawal"


(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
disk = Disk("disk", 100)
primary = Node("primary", disk.root).init().primary()
commit(primary, "PUT", "a/1", "own", "PUT", "b/1", "old", "PUT", "d/1", "own")
set_slice(primary, "aurora", "a/")
ship = follow(Node("ship"), primary.addr, issue(primary, "aurora", "aurora"))
assert until(lambda: value(ship, "a/1") == b"own", 30)
primary.stop()
roll_back = disk.snapshot()
read(primary.start(), "a/1")
set_slice(primary, "aurora", "a/", "b/"), set_slice(primary, "sold", "b/")
sold = follow(Node("sold"), primary.addr, issue(primary, "sold", "sold"))
assert until(lambda: value(ship, "b/1") == value(sold, "b/1") == b"old", 30)
ship.stop(), sold.stop(), primary.stop(), roll_back()

if not CONTROL:
    primary.program = ["env", f"LD_PRELOAD={library}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    primary.program += ["FAKETIME_FORCE_MONOTONIC_FIX=0", BIN]
read(primary.start(), "a/1")
narrow(), remove(), primary.stop(), read(primary.start(), "a/1")
commit(primary, "PUT", "b/1", "after the withdrawal", "PUT", "a/1", "new")

for node, repeat, holds in (
    (ship, narrow, lambda: value(ship, "d/1") == b"own"),
    (sold, remove, lambda: "removed" in sold.status().get("state_reason", "")),
):
    node.start()
    assert until(lambda: holds() or leaked(node) or primary.status()["tokens_held"], 60)
    if primary.status()["tokens_held"]:
        assert until(lambda: "b/" in run("slice", "list", "--address", at(primary))[1], 60)
        primary.stop(), read(primary.start(), "a/1")
        assert primary.status()["tokens_held"]
        repeat(), do("token", "confirm", "--address", at(primary))
    if not until(lambda: holds() or leaked(node), 60) or leaked(node):
        finish(False, f"{node.name} reads {value(node, 'b/1')} in the withdrawn range")
finish(True, "neither ship was sent the withdrawn range")
