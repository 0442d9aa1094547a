"""A follower that was forgotten just before a switchover is listed again, and raises its alerts again.

CONTROL=1 waits 10 s between the two commands.
"""
import json
import time

from faults import CONTROL
from group_rig import Pair, command
from pair_rig import Ledger, follow
from rig import Node, finish, until


def listed():
    return [row["name"] for row in json.loads(pair.primary().call("STATUS", "FLEET"))["fleet"]]


pair = Pair()
ships = [follow(Node(f"ship{n}"), *pair.members) for n in range(3)]
version = Ledger().commit(pair.primary())
assert all(ship.reaches(version, 20) for ship in ships)
time.sleep(6)
for ship in ships:
    ship.kill()
for ship in ships:
    address = f"127.0.0.1:{pair.primary().port}"
    assert until(lambda: command("forget", "follower", ship.name, "--address", address)[0] == 0, 20, 0.5)
    assert ship.name not in listed()
    time.sleep(10 * CONTROL)
    assert command("switchover", address)[0] == 0 and pair.whole()
    time.sleep(5)
finish(
    listed() == [], f"after `forget follower` and a switchover for each ship, the primary lists {listed()}"
)
