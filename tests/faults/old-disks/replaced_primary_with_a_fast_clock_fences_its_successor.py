"""A promoted primary is soon replaced. It starts again years later by its clock, with no follower in reach,
and skips that far. When the two meet, only it may be fenced. CONTROL=1 leaves its clock right.
"""
import glob
import os

from faults import CONTROL, promote, put, read
from rig import Node, finish, until

first = Node("first").init().primary()
old = Node("old").follower(first.addr)
assert old.reaches(put(first, "k", "first"), 20)
first.stop()
assert promote(old)[0] == 0
heir = Node("heir").follower(old.primary().addr)
assert heir.reaches(put(old, "k", "kept"), 20)
old.stop()
assert promote(heir)[0] == 0
put(heir.primary(), "k", "current")
heir.stop()

(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
os.environ.update(LD_PRELOAD=library, FAKETIME="+0d" if CONTROL else "+10y", FAKETIME_DONT_FAKE_MONOTONIC="1")
os.environ.update(FAKETIME_FORCE_MONOTONIC_FIX="0")
abandoned = put(old.start(), "k", "abandoned")
del os.environ["LD_PRELOAD"]
ship = Node("ship").follower(old.addr)
assert ship.reaches(abandoned, 20)
ship.stop()
ship.follower(heir.start().addr)
fed = until(lambda: read(ship, "k")[2] == [b"current"], 20)
until(lambda: old.status()["state"] == "fenced", 20)
states = [node.status()["state"] for node in (old, heir)]
finish(fed and states == ["fenced", "serving"], f"the old primary and its successor are {states}")
