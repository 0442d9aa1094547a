"""A token is revoked, and one bit rots in each of the primary's copies of the list, so it feeds nobody. A
relay is seeded from its backup, before it has made another commit. That relay must not feed the revoked
token.

CONTROL=1 damages only one copy.
"""
import glob

from command_rig import at, commit, do, nowhere, value
from rot import flip
from ship_rig import follow, issue, new_ship
from faults import CONTROL, read
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
token = issue(primary, "stolen")
commit(primary, "PUT", "k", "before")
do("backup", at(primary), f"{TMP}/early")
thief = new_ship("thief")
assert thief.tool("restore", "--from", f"{TMP}/early")[0] == 0
do("token", "revoke", "stolen", "--address", at(primary))
version = commit(primary, "PUT", "k", "written after the revocation")
primary.stop()
copies = [f"{primary.dir}/revocations", *glob.glob(f"{primary.state}/*.revocations")]
for path in copies[:1] if CONTROL else copies:
    flip(path, -1)
read(primary.start(), "k")
do("backup", at(primary), f"{TMP}/seed")

relay = Node("relay")
assert relay.tool("restore", "--from", f"{TMP}/seed")[0] == 0
assert relay.follower(nowhere()).reaches(version, 30)
follow(thief, relay.addr, token)
finish(
    not thief.reaches(version, 10),
    f"held: the primary {primary.status().get('tokens_held')}, the relay {relay.status().get('tokens_held')};"
    f" the revoked computer reads {value(thief, 'k')}",
)
