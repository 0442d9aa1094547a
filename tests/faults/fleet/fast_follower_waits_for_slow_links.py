"""Twelve slow followers are in a snapshot of 8 MB values when the primary restarts. A follower on a fast link
then loads at the speed of theirs. CONTROL=1 leaves the restart out.
"""
import os
import time

from faults import CONTROL
from rig import TMP, Node, finish, until

VALUE = int(os.environ.get("VALUE", 8_000_000))
primary = Node("primary").init().primary("--cache-mb", 64)
for i in range(int(os.environ.get("DATA", 128_000_000)) // VALUE):
    assert primary.call("SET", f"k{i:05}", os.urandom(VALUE)) == b"OK"
ships = [Node(f"ship{i}") for i in range(int(os.environ.get("FOLLOWERS", 12)))]
for ship in ships:
    ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
    ship.args += ["--cache-mb", 16, "--max-rate", "500kB"]
    ship.start(wait=0)
assert until(lambda: all(s.status().get("fleet_bytes_received", 0) > VALUE + 2e6 for s in ships), 60, 0.5)
if not CONTROL:
    primary.stop()
    primary.start()
time.sleep(8)
began = time.time()
depot = Node("depot").follower(primary.addr, "--cache-mb", 64)
right = until(lambda: depot.status()["state"] == "in_step", 25)
finish(right, f"{depot.status()['fleet_bytes_received'] // 10**6} MB in {time.time() - began:.1f} s")
