"""The operator defines a slice and issues its token for a ship that has yet to start. The primary is lost,
and the promoted follower had missed the definition. As the manual says, the operator repeats `slice set`,
confirms the tokens, and issues a new one for the ship. The old token must get nothing, and say what to do.
The new one must get the slice, and no more.

CONTROL=1 lets the ship connect once before the primary is lost, so that its first token is fed.
"""
from command_rig import at, commit, do, value
from faults import CONTROL, promote
from rig import Err, Node, finish, until
from ship_rig import follow, issue, new_ship, set_slice

primary = Node("primary").init().primary()
heir, ship = Node("heir").follower(primary.addr), new_ship("ship")
version = commit(primary, "PUT", "voyage/7/box", "BOOKED", "PUT", "voyage/8/box", "BOOKED")
assert heir.reaches(version, 60)
heir.stop()
set_slice(primary, "aurora", "voyage/7/")
token = issue(primary, "aurora", "aurora")
if CONTROL:
    assert follow(ship, primary.addr, token).reaches(version, 60)
    ship.stop()
primary.kill()

assert promote(heir)[0] == 0
heir.primary()
version = commit(heir, "PUT", "voyage/7/box", "LOADED")
set_slice(heir, "aurora", "voyage/7/")
do("token", "confirm", "--address", at(heir))
follow(ship, heir.addr, token)


def refused(key, code):
    reply = ship.call("READ", key)
    return isinstance(reply, Err) and reply.startswith(code)


if not CONTROL:
    if not until(lambda: "ask for a new token" in (ship.status().get("state_reason") or ""), 60):
        finish(False, f"with the old token, the ship is not told what to do: {ship.status()}")
    if not refused("voyage/7/box", "LOADING"):
        finish(False, "the old token was fed")
    ship.stop()
    follow(ship, heir.addr, issue(heir, "aurora-2", "aurora"))
if not ship.reaches(version, 60):
    finish(False, f"the ship is not fed: {ship.status().get('state_reason')}")
cargo, kept_out = value(ship, "voyage/7/box"), refused("voyage/8/box", "OUTSIDE")
finish(cargo == b"LOADED" and kept_out, f"the ship has {cargo}; another's cargo is refused: {kept_out}")
