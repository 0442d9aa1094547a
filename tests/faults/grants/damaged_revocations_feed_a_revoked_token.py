"""A token is revoked, and one bit then rots in each of the primary's two copies of the list. The restarted
primary knows that it cannot read them, and must not feed that token.
CONTROL=1 damages only one copy.
"""
import glob

from command_rig import at, commit, do, value
from rot import flip
from ship_rig import follow, issue
from faults import CONTROL
from rig import Node, finish

primary = Node("primary").init().primary()
token = issue(primary, "stolen")
do("token", "revoke", "stolen", "--address", at(primary))
version = commit(primary, "PUT", "secret", "after the revocation")
primary.stop()
copies = [f"{primary.dir}/revocations", *glob.glob(f"{primary.state}/*.revocations")]
for path in copies[:1] if CONTROL else copies:
    flip(path, -1)
print("verify:", primary.tool("verify"))
status = primary.start().status()
ship = follow(Node("ship"), primary.addr, token)
finish(
    not ship.reaches(version, 10),
    f"the revoked ship reads {value(ship, 'secret')};"
    f" the primary is {status.get('state')} {status.get('state_reason')!r}",
)
