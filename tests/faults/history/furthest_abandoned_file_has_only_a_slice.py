"""A restore abandons 51 commits. A depot has 50 of them, and a ship with a slice has seen all. The manual
says to take the file of the follower that was furthest ahead. That file must bring back all 51 records, or
else it, its name or the ship's status must say that it has only a slice's keys.
CONTROL=1 gives the ship the whole database.
"""
import glob
import os
from pathlib import Path

from command_rig import at, commit, do, run
from ship_rig import follow, issue, set_slice
from faults import CONTROL
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
set_slice(primary, "aurora", "a/")
ship = follow(
    Node("ship"), primary.addr, issue(primary, "one", None if CONTROL else "aurora"), "--source", primary.addr
)
depot = Node("depot").follower(primary.addr, "--source", primary.addr)
commit(primary, "PUT", "first", 1), do("backup", at(primary), f"{TMP}/backup")
keys = [*(f"b/{n}" for n in range(50)), "a/1"]
assert depot.reaches([commit(primary, "PUT", key, "booked") for key in keys[:-1]][-1], 30)
depot.stop()
assert ship.reaches(commit(primary, "PUT", keys[-1], "booked"), 30)
ship.stop(), primary.stop()
assert primary.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
version = commit(primary.start(), "PUT", "later", 1)
run("token", "confirm", "--address", at(primary))
assert ship.start().reaches(version, 30) and depot.start().reaches(version, 30)
(saved,) = glob.glob(f"{ship.dir}/abandoned/*")
name = os.path.basename(saved)
told = [
    name,
    Path(saved).read_text(),
    *[line for line in do("status", at(ship)).splitlines() if name in line],
]
told.append(do("import", at(primary), saved, "--state-dir", f"{TMP}/notes"))
missing, warned = primary.call("READ", *keys)[2].count(None), any(
    w in text for text in told for w in ("aurora", "slice")
)
finish(
    not missing or warned,
    f"after importing {name}, {missing} of 51 records are missing; anything names the slice: {warned}",
)
