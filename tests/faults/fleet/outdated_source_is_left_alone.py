"""A follower is upgraded while its primary is outdated. It must say why it does not follow, keep serving, and
go on by delta once the primary is upgraded. CONTROL=1 upgrades both at once.
"""
from faults import CONTROL, put, read
from pair_rig import must, upgrade
from previous import outdated
from rig import Node, finish, until

primary, ship = Node("primary"), Node("ship")
primary.program = ship.program = [outdated()]
assert ship.follower(primary.init().primary().addr).reaches(put(primary, "k", "before"), 30)
ship.stop()
last = put(primary, "k", "after")
upgrade(ship)
if not CONTROL:
    must(until(lambda: "older than 0.5.0" in ship.status()["state_reason"], 30), "it does not say why")
    must(read(ship, "k")[2] == [b"before"], "it does not serve what it had")
upgrade(primary)
finish(ship.reaches(last, 60) and not ship.status()["snapshots_applied"], f"the ship reads {read(ship, 'k')}")
