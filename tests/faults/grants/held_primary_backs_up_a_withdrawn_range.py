"""A range is withdrawn from a slice after a backup. A new primary is made from that backup, and says that it
feeds nobody until `token confirm`. `backup --slice` there must be refused, or leave out the withdrawn range.
CONTROL=1 takes the backup after the withdrawal.
"""
from command_rig import at, commit, do, nowhere, run, value
from ship_rig import follow, issue, set_slice
from faults import CONTROL, promote
from rig import TMP, Node, finish

old, new = Node("old").init().primary(), Node("new")
commit(old, "PUT", "a/1", "old")
set_slice(old, "aurora", *(["a/"] if CONTROL else ["a/", "b/"]))
token = issue(old, "aurora", "aurora")
do("backup", at(old), f"{TMP}/backup")
set_slice(old, "aurora", "a/")
old.kill()
assert new.tool("restore", "--from", f"{TMP}/backup")[0] == 0 and promote(new)[0] == 0
commit(new.primary(), "PUT", "b/1", "after the withdrawal")
print("the primary says:", new.status()["state_reason"])
code, said = run("backup", at(new), f"{TMP}/slice", "--slice", "aurora")
if code != 0:
    finish(True, f"refused: {said}")
ship = Node("ship")
assert ship.tool("restore", "--from", f"{TMP}/slice")[0] == 0 and follow(ship, nowhere(), token).reaches(
    1, 20
)
finish(
    value(ship, "b/1") != b"after the withdrawal",
    f"the ship reads {value(ship, 'b/1')}; the primary says: {new.status()['state_reason']}",
)
