"""60 slow followers (--max-rate 500kB) share one snapshot of 200 MB. The primary is stopped and started once.

Its memory should stay within 256 MB beyond --cache-mb 64, however many followers are slow.
CONTROL=1 leaves the restart out. FOLLOWERS=N changes their number.
"""
import os
import time

from rig import TMP, Client, Node, finish, until

CACHE_MB, FOLLOWERS = 64, int(os.environ.get("FOLLOWERS", 60))
primary = Node("primary").init().primary("--cache-mb", CACHE_MB)
client = Client(primary.port, 100)
for batch in range(50):
    client("MSET", *[x for i in range(20000) for x in (f"k{batch:03}{i:05}", os.urandom(200))])
primary.stop()
primary.start()  # so that the load does not count

ships = [Node(f"ship{i}") for i in range(FOLLOWERS)]
for ship in ships:
    ship.args = [
        "follower",
        "--primary",
        primary.addr,
        "--token-file",
        f"{TMP}/join.token",
        "--cache-mb",
        16,
        "--max-rate",
        "500kB",
    ]
    ship.start(wait=0)
assert until(lambda: all(ship.status().get("fleet_bytes_received", 0) > 3e6 for ship in ships), 60, 0.5)
before = primary.rss_mb()
if not os.environ.get("CONTROL"):
    primary.stop()
    primary.start()
time.sleep(20)
peak, status = primary.rss_mb("VmHWM"), primary.status()
finish(
    peak <= CACHE_MB + 256,
    (
        f"the primary had {before} MB, and then {peak} MB with a cache of {CACHE_MB}, for "
        f"{status['direct_followers']} followers and {status['bodies_encoded']} bodies"
    ),
)
