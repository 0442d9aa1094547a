"""A primary is put back from an old copy while its relay is off, and vouched for. The relay returns with
later commits, and fences it, as the manual says. The relay has lost nothing and holds nothing of that
primary's, so it must go on feeding its ship.

CONTROL=1 confirms the tokens before the relay returns.
"""
from command_rig import at, commit, do
from ship_rig import new_ship
from faults import CONTROL, copy_out, read
from rig import TMP, Grants, Node, finish, until

Grants.to_repeat = True  # or the rig confirms at once
primary = Node("primary").init().primary()
commit(primary, "PUT", "k", 1)
primary.stop()
put_back = copy_out(primary.dir, primary.state)
commit(primary.start(), "PUT", "k", 2)
do("backup", at(primary), f"{TMP}/seed")
relay, ship = Node("relay").follower(primary.addr), new_ship("ship")
assert ship.tool("restore", "--from", f"{TMP}/seed")[0] == 0
version = commit(primary, "PUT", "k", 3)
assert relay.reaches(version, 30)
relay.stop(), primary.stop(), put_back()

do("restore", primary.dir, "--state-dir", primary.state, "--patience", "1s")
read(primary.start(), "k")
if CONTROL:
    do("token", "confirm", "--address", at(primary))
relay.start()
assert until(lambda: primary.status()["state"] == "fenced", 30)
held = until(lambda: relay.status().get("tokens_held"), 3)
fed = ship.follower(relay.addr).reaches(version, 15)
finish(fed, f"the relay holds its tokens: {held}; its ship is fed: {fed}")
