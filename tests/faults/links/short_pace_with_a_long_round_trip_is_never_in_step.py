"""A ship with a pace of 1.5 s has a sound link with a round trip of 2.1 s. Its lag stays within 2 s plus its
pace, so it must say `in_step`: `catching_up` means that it lags by more. CONTROL=1 has a round trip of 1.2 s.
"""
import time

from faults import CONTROL, Link, put
from rig import Node, finish, until

primary = Node("primary").init().primary()
link = Link(primary)
link.delay = 1.2 if CONTROL else 2.1
ship = Node("ship").follower(link.addr, "--source", link.addr, "--pace", "1500ms")
assert ship.reaches(put(primary, "k", 1), 60)
assert until(lambda: ship.status()["lag_ms"] < 3000, 60)
time.sleep(8)
seen = []
for _ in range(5):
    status = ship.status()
    seen.append((status["state"], status["lag_ms"]))
    time.sleep(1)
finish(not any(state == "catching_up" and lag < 3500 for state, lag in seen), f"it says {seen}")
