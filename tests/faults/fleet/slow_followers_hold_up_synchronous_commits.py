"""Slow followers are in a snapshot of large values when a pair restarts. A follower that is in step on a
fast link then gets no large commit, and a pair's commits must not wait for the slow links either.
CONTROL=1 leaves the restart out.
"""
# Needs idle cores
from faults import CONTROL, own_mounts, put, sh

own_mounts()
import os
import time

from group_rig import Pair
from rig import TMP, Node, finish, until

# A wait for a disk that other scripts keep busy would pass for a wait for the links.
sh("mount", "-t", "tmpfs", "none", TMP)
VALUE = int(os.environ.get("VALUE", 8_000_000))
pair = Pair()
primary, standby = pair.members
depot = Node("depot").follower(primary.addr, "--cache-mb", 64)
for i in range(128_000_000 // VALUE):
    assert depot.reaches(put(primary, f"k{i:05}", os.urandom(VALUE)), 30)
ships = [Node(f"ship{i}") for i in range(int(os.environ.get("FOLLOWERS", 16)))]
for ship in ships:
    ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
    ship.args += ["--source", primary.addr, "--cache-mb", 16, "--max-rate", "500kB"]
    ship.start(wait=0)
assert until(lambda: all(s.status().get("fleet_bytes_received", 0) > VALUE + 1e6 for s in ships), 60, 0.5)
if not CONTROL:
    standby.stop(), primary.stop()
    primary.start(), standby.start()
    pair.lead_from(primary)
time.sleep(4)
took = []
while len(took) < 4 and sum(took) < 20:
    began = time.time()
    depot.reaches(put(primary, "large", os.urandom(VALUE)), 25)
    took.append(round(time.time() - began, 1))
finish(max(took) < 5, f"commits took {took} s to reach the depot; it is {depot.status()['state']}")
