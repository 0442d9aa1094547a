"""A token is revoked, and one bit rots in each of a single primary's copies of the list. Its next start is as
the first member of a pair, and it feeds nobody. A switchover follows, and no `token confirm`. The revoked
token must still get nothing.

CONTROL=1 leaves out the switchover.
"""
import glob

from command_rig import at, commit, do, value
from rot import flip
from ship_rig import follow, issue, new_ship
from faults import CONTROL
from group_rig import Pair
from rig import Node, finish

first = Node("m1").init().primary()
token = issue(first, "stolen")
do("token", "revoke", "stolen", "--address", at(first))
first.stop()
for path in [f"{first.dir}/revocations", *glob.glob(f"{first.state}/*.revocations")]:
    flip(path, -1)
pair = Pair(nodes=[first, Node("m2")])
assert first.status()["tokens_held"]
if not CONTROL:
    do("switchover", at(first))
version = commit(pair.primary(), "PUT", "k", "written after the revocation")
thief = follow(new_ship("thief"), pair.addrs, token)
finish(
    not thief.reaches(version, 10),
    f"held: {[member.status()['tokens_held'] for member in pair.members]};"
    f" the revoked computer reads {value(thief, 'k')}",
)
