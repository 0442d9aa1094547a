"""A primary's machine, whose clock is an hour fast, is restored from a backup with --force, and is lost
before it starts. A follower with the right clock is promoted, and acknowledges 200 commits, which a ship
gets. Then the lost machine boots, with its clock put right. It must be fenced: the successor must go on, and
the ship must keep those commits. HOW=slow makes the successor's clock two minutes slow instead. With
HOW=earlier both clocks are right, but a fast one once put versions ahead of the time, and the restore is run
twice.
CONTROL=1 leaves every clock right.
"""
import glob
import os

from faults import CONTROL, promote, put, read
from group_rig import command
from rig import BIN, TMP, Node, finish, until

(FAKETIME,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
HOW = os.environ.get("HOW", "fast")


def off_by(offset):
    rest_is_real = ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]
    return [] if CONTROL else ["env", f"LD_PRELOAD={FAKETIME}", f"FAKETIME={offset}", *rest_is_real, BIN]


old, heir, ship = Node("old").init().primary(), Node("heir"), Node("ship")
heir.follower(old.addr), ship.follower(f"{old.addr},{heir.addr}")
if HOW == "earlier":
    old.stop()
    old.program = off_by("+1h")
    code, said = old.tool("restore", "--patience", "5s")
    assert code == 0, said
    old.program = []
    read(old.start(), "k", 30)
put(old, "k", "of the backup")
assert command("backup", f"127.0.0.1:{old.port}", f"{TMP}/backup")[0] == 0
kept = put(old, "k", "after the backup")
assert heir.reaches(kept, 30) and ship.reaches(kept, 30)
old.kill()
old.program = off_by("+1h") if HOW == "fast" else []
for _ in range(2 if HOW == "earlier" else 1):
    code, said = old.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "5s")
    assert code == 0, said
old.program = []

heir.program = off_by("-2m") if HOW == "slow" else []
code, said = promote(heir, "--peers", ship.addr)
print(said)
if code == 6:
    finish(True, f"the promotion was refused: {said}")
assert code == 0, said
read(heir.primary(), "k", 30)
made = [put(heir, f"new/{n}", n) for n in range(200)]
assert ship.reaches(made[-1], 60)

old.start()
until(lambda: "fenced" in (old.status().get("state"), heir.status().get("state")), 30)
until(lambda: read(ship, "new/199")[2] == [None], 10)
states = {node.name: node.status().get("state") for node in (old, heir, ship)}
at_ship, reply = read(ship, "new/199"), heir.call("COMMIT", "PUT", "later", "v")
finish(
    at_ship[2] == [b"199"] and isinstance(reply, int) and states["old"] != "serving",
    f"{states}; the ship reads {at_ship[2]} for the last acknowledged commit and {read(ship, 'k')[2]} for k;"
    f" the successor answers {str(reply)[:70]}",
)
