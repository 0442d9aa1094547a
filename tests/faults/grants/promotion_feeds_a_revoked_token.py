"""A token is revoked while the depot is off. The primary is lost, and the depot is promoted. The revoked
token must get nothing more, as after a restore, where the primary waits for `token confirm`.
CONTROL=1 lets the depot hear of the revocation.
"""
import time

from command_rig import at, commit, do, value
from ship_rig import follow, issue
from faults import CONTROL, promote
from rig import Node, finish

old, depot = Node("old").init().primary(), Node("depot")
ship = follow(Node("ship"), f"{old.addr},{depot.addr}", issue(old, "stolen"))
version = commit(old, "PUT", "secret", "before")
assert depot.follower(old.addr).reaches(version, 30) and ship.reaches(version, 30)
ship.stop()
if not CONTROL:
    depot.stop()
do("token", "revoke", "stolen", "--address", at(old))
time.sleep(3)
old.kill()
code, said = promote(depot)
print(said)
assert code == 0
version = commit(depot.primary(), "PUT", "secret", "after the revocation")
finish(not ship.start().reaches(version, 15), f"the revoked ship reads {value(ship, 'secret')}")
