"""Slow ships must not hold back a depot on a fast link. The data is 300 MB that does not compress (scans,
photos).
SHIPS=1 (default): a ship at 1 Mbit/s and the depot start together. SHIPS=4: the ships start one by one, then
the depot.
SHIPS=4 DEAD=1: the ships are then killed. TEXT=1 SHIPS=7 GAP=32 RATE=200kbit (5 min): data that packs
tenfold, as freight does.
"""
# Needs idle cores
import os
import shutil
import time

from rig import NODES, Client, Node, finish, until

SHIPS = int(os.environ.get("SHIPS", 1))
p = Node("p").init().primary()
c = Client(p.port)
for i in range(300):
    c(
        "COMMIT",
        *[
            x
            for k in range(250)
            for x in (
                "PUT",
                f"doc/{i:04}{k:03}",
                os.urandom(400) + b" " * 3600 if os.environ.get("TEXT") else os.urandom(4000),
            )
        ],
    )
p.stop()
p.start()
last = p.call("COMMIT", "PUT", "x", "y")
start = time.time()
alone = Node("alone").follower(p.addr)
assert alone.reaches(last, 30)
usual = time.time() - start
alone.stop()
shutil.rmtree(alone.dir)
p.stop()
p.start()
for i in range(SHIPS):
    ship = Node(f"ship{i}").follower(
        p.addr, "--max-rate", os.environ.get("RATE", "1Mbit" if SHIPS == 1 else "8Mbit")
    )
    if SHIPS > 1:
        until(lambda: ship.status()["fleet_bytes_received"] > 2e7, float(os.environ.get("GAP", 3)))
        last = p.call("COMMIT", "PUT", "x", i)
if os.environ.get("DEAD"):
    for node in NODES[2:]:
        node.kill()
start = time.time()
depot = Node("depot").follower(p.addr)
ok = depot.reaches(last, int(os.environ.get("WAIT", 25)))
got = depot.status()["fleet_bytes_received"]
time.sleep(0 if ok else 10)
s = depot.status()
print(s["state"], s["transfer"], "bodies:", p.status()["bodies_encoded"])
finish(
    ok,
    (
        f"alone the depot loads in {usual:.1f} s; beside"
        f" {SHIPS} {'dead' if os.environ.get('DEAD') else 'slow'} ship(s) it has"
        f" {s['fleet_bytes_received'] >> 20} MB after {time.time() - start:.0f} s, and gets"
        f" {(s['fleet_bytes_received'] - got) // 10000} kB/s"
    ),
)
