"""A firm has a slice for each voyage, and removes 800 whose voyages have ended. A ship with `--max-rate
128kbit` and `--monthly-budget 20MB` is connected meanwhile. The removals are under 100 kB of news, so the
ship must keep within its budget, and go on taking commits.

CONTROL=1 has the ship connect only after the removals. DROPS=1 does too, over a link of 64 kbit/s that drops
every 6 s, where it must get a commit of a few bytes within ten contacts.
"""
import os
import time

from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Client, Node, finish

DROPS = bool(os.environ.get("DROPS"))
p = Node("p").init().primary()
client = Client(p.port)
version = client("COMMIT", "PUT", "own/1", "cargo")
voyages = [] if DROPS and CONTROL else [f"voyage-{n}" for n in range(800)]
for name in voyages:
    assert client("SLICE", "SET", name, "PREFIX", f"{name}/") == b"OK"
set_slice(p, "aurora", "own/")
link = ThinLink(p)
limits = [] if DROPS else ["--max-rate", "128kbit", "--monthly-budget", "20MB"]
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"), *limits)
assert ship.reaches(version, 30)

link.down = CONTROL or DROPS
if link.down:
    link.drop()
for name in voyages:
    assert client("SLICE", "REMOVE", name) == b"OK"
    time.sleep(0.01)
link.rate, link.down = 8000 * DROPS, False
time.sleep(0 if DROPS else 5)
version = client("COMMIT", "PUT", "own/2", "cargo")
for _ in range(10 if DROPS else 3):
    if reached := ship.reaches(version, 6):
        break
    if DROPS:
        link.drop()
status = ship.status()
finish(
    reached and status["month_bytes"] <= 20_000_000,
    f"the ship {'got' if reached else 'did not get'} the next commit; it received {link.carried} bytes,"
    " counts "
    f"{status['month_bytes']} this month, and says {status['state']}: {status['state_reason']}",
)
