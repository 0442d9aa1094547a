"""Slow followers join one after another while large values are overwritten, so each gets a shareable body of
its own. A pair's commits must reach a depot on a fast link, and not wait for the slow links.
CONTROL=1 has them all join at once.
"""
# Takes minutes
# Needs idle cores
from faults import CONTROL, own_mounts, put, sh

own_mounts()
import os
import time

from group_rig import Pair
from rig import TMP, Node, finish

# A wait for a disk that other scripts keep busy would pass for a wait for the links.
sh("mount", "-t", "tmpfs", "none", TMP)
VALUE, KEYS = int(os.environ.get("VALUE", 8_000_000)), int(os.environ.get("KEYS", 8))
primary = Pair().primary()
depot = Node("depot").follower(primary.addr, "--cache-mb", 64)
took = []


def commit(count):
    for _ in range(count):
        value = os.urandom(VALUE)
        began = time.time()
        arrived = depot.reaches(put(primary, f"k{len(took) % KEYS:05}", value), 20)
        took.append(round(time.time() - began, 1))
        if not arrived:
            print(primary.status()["state_reason"], "; the depot is", depot.status()["state"])
            return


commit(KEYS)
ships = [Node(f"ship{i}") for i in range(int(os.environ.get("FOLLOWERS", 24)))]
for ship in ships:
    ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
    ship.args += ["--source", primary.addr, "--cache-mb", 16, "--max-rate", "50kB"]
    if CONTROL:
        ship.start(wait=0)
for ship in ships:
    if not CONTROL:
        ship.start()
    time.sleep(0.3)
    commit(KEYS // 3 + 1)
    if max(took) > 10:
        break
beyond = primary.rss_mb("VmHWM") - 64
joined = sum(ship.proc is not None for ship in ships)
finish(max(took) < 5, f"{joined} ships; slowest commits {sorted(took)[-3:]} s; {beyond} MB beyond the cache")
