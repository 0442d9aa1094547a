"""A primary with 30 MB is killed when its follower has every commit. That follower is promoted, and the old
primary comes back as a follower. Nothing of it was abandoned, and a primary's crash costs no snapshot, so it
must fetch only what differs.
CONTROL=1 stops it cleanly.
"""
import os
import time

from command_rig import commit
from faults import CONTROL, promote
from rig import Node, finish

old = Node("old").init().primary()
new = Node("new").follower(old.addr)
for number in range(30):
    version = commit(old, "PUT", f"scan/{number}", os.urandom(1 << 20))
assert new.reaches(version, 60)
time.sleep(3)
old.stop() if CONTROL else old.kill()
assert promote(new)[0] == 0
version = commit(new.primary(), "PUT", "cargo", 1)
os.remove(f"{old.dir}/primary.key")
assert old.follower(new.addr).reaches(version, 60)
time.sleep(2)
status = old.status()
finish(
    status["fleet_bytes_received"] < 10 << 20, f"it received {status['fleet_bytes_received'] / 1e6:.1f} MB"
)
