"""A pair is half upgraded. The upgraded member leads, and the operator removes a slice to void its tokens.
That member restarts, so the one of 0.5.0 leads. There the operator defines the slice again and issues a
token, and the new ship sails in step. Then the upgrade is finished.

"The last one that succeeded for a name wins", so the slice must stay, and the ship must be fed.
CONTROL=1 defines the slice again before the upgraded member restarts.
"""
from command_rig import at, commit, do, run
from faults import CONTROL
from group_rig import Pair
from pair_rig import upgrade
from previous import PREVIOUS
from rig import Node, finish, until
from ship_rig import follow, issue, new_ship, set_slice

old, new = Node("m1"), Node("m2")
old.program = new.program = [PREVIOUS]
pair = Pair(nodes=[old.init(), new])
for number in range(8):
    set_slice(old, "aurora", f"voyage/{number}/")
upgrade(new)
assert pair.whole() and until(lambda: run("switchover", at(old), "--to", new.name)[0] == 0, 20, 0.5)
do("slice", "remove", "aurora", "--address", at(new))
assert b"aurora" not in new.call("SLICE", "LIST")
if CONTROL:
    set_slice(new, "aurora", "voyage/8/")
new.stop(), new.start()
assert pair.whole(60) and until(lambda: run("switchover", at(old), "--to", old.name)[0] == 0, 20, 0.5)
if not CONTROL:
    set_slice(old, "aurora", "voyage/8/")
ship = follow(new_ship("ship"), pair.addrs, issue(old, "aurora-2", "aurora"))
assert ship.reaches(commit(old, "PUT", "voyage/8/box", "BOOKED"), 20)

upgrade(old)
assert pair.whole()
primary = pair.primary()
until(lambda: b"aurora" not in primary.call("SLICE", "LIST"), 3)
fed = ship.reaches(commit(primary, "PUT", "voyage/8/box", "LOADED"), 15)
slices = primary.call("SLICE", "LIST").decode()
finish(
    fed and "aurora" in slices,
    f"after the upgrade the slices are {slices}, and the ship says:"
    f" {ship.status().get('state_reason') or 'in step'}",
)
