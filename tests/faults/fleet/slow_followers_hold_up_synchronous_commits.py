"""Slow followers are in a snapshot of large values when the primary restarts. A follower that is in step on a
fast link then gets no large commit, so commits under `--sync-followers 1` wait for the slow links.
CONTROL=1 leaves the restart out.
"""
import os
import time

from faults import CONTROL, read
from rig import TMP, Node, finish, until

VALUE = int(os.environ.get("VALUE", 8_000_000))
primary = Node("primary").init().primary("--cache-mb", 64, "--sync-followers", 1)
depot = Node("depot").follower(primary.addr, "--cache-mb", 64)
for i in range(128_000_000 // VALUE):
    assert primary.call("SET", f"k{i:05}", os.urandom(VALUE)) == b"OK"
ships = [Node(f"ship{i}") for i in range(int(os.environ.get("FOLLOWERS", 16)))]
for ship in ships:
    ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
    ship.args += ["--source", primary.addr, "--cache-mb", 16, "--max-rate", "500kB"]
    ship.start(wait=0)
assert until(lambda: all(s.status().get("fleet_bytes_received", 0) > VALUE + 1e6 for s in ships), 60, 0.5)
if not CONTROL:
    primary.stop()
    read(primary.start(), "k", 20)
time.sleep(4)
took = []
while len(took) < 4 and sum(took) < 20:
    began = time.time()
    primary.call("SET", "large", os.urandom(VALUE), timeout=25)
    took.append(round(time.time() - began, 1))
finish(max(took) < 5, f"commits took {took} s; the depot is {depot.status()['state']}")
