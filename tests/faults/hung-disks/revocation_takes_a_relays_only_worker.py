"""The disk of a small relay's state directory hangs, and then a token is revoked. The relay has two cores and
its data disk is sound, so it must go on feeding a ship that comes back. CONTROL=1 revokes nothing.
"""
import os
import time

from faults import CONTROL, own_mounts, put, sh

own_mounts()
from hanging_disk import hang, mount
from rig import BIN, TMP, Node, finish

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
disk = mount()
primary, relay, ship = Node("primary").init().primary(), Node("relay"), Node("ship")
address = f"127.0.0.1:{primary.port}"
sh(BIN, "token", "issue", "other", "--address", address, "--output", f"{TMP}/other.token")
relay.state = f"{disk}/relay"
assert relay.follower(primary.addr).reaches(put(primary, "cargo", 1), 20)
assert ship.follower(relay.addr, "--source", relay.addr).reaches(put(primary, "cargo", 2), 20)
ship.stop()
primary.call("MSET", *[word for n in range(1000) for word in (n, os.urandom(100))])
version = put(primary, "cargo", 3)
assert relay.reaches(version, 20)
relay.stop()
assert relay.start().reaches(version, 20)
time.sleep(3)
hang("all")
if not CONTROL:
    sh(BIN, "token", "revoke", "other", "--address", address)
time.sleep(2)
reached = ship.start().reaches(version, 20)
status = ship.status()
hang("")
finish(reached, f"after 20 s the ship is {status.get('state')} at {status.get('version')} of {version}")
