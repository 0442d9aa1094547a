"""A primary restarts and skips ahead while its follower, of release 0.5.0, is away. That must go on by delta,
under its restore id. CONTROL=1 uses this build for both.
"""
import rig
from faults import CONTROL, put, read
from previous import PREVIOUS
from rig import Node, finish

NEW = rig.BIN
OLD = NEW if CONTROL else PREVIOUS
primary = Node("primary").init().primary()
rig.BIN = OLD
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", "old"), 20)
before = read(ship, "k")
ship.stop(), primary.stop()
rig.BIN = NEW
version = put(primary.start(), "k", "new")
assert version > before[0] + 1000
rig.BIN = OLD
assert ship.start().reaches(version, 20)
after = read(ship, "k")
finish(after[1] == before[1] and ship.status()["snapshots_applied"] == 0, f"read {before}, then {after}")
