"""A follower whose monthly budget is spent makes a whole call at each start, and so passes the budget.

`--monthly-budget` is "the most to send and receive in a month". The stops are clean, so the count is exact.
CONTROL=1 leaves the restarts out.
"""
# Known issue: calls-past-budget
import os
import time

from faults import CONTROL, put
from pair_rig import follow
from rig import Node, finish, until

BUDGET = 100_000
primary = Node("p").init().primary("--cache-mb", 16)
ship = follow(Node("ship"), primary, options=("--monthly-budget", f"{BUDGET}B"), relays=False)
assert ship.reaches(put(primary, "a", "b"), 20)
put(primary, "scan", os.urandom(500_000))
assert until(lambda: "is spent" in ship.status()["state_reason"], 200, 1), ship.status()
spent = ship.status()["month_bytes"]
for _ in range(10):
    if not CONTROL:
        ship.stop()
        ship.start()
    time.sleep(1)
count = ship.status()["month_bytes"]
finish(count <= BUDGET, f"spent at {spent} bytes, and now at {count}, of a budget of {BUDGET}")
