"""A ship has `--pace 10s` and a rate cap. One of its updates is large, and takes 12 s to arrive.

By the manual, `in_step` means that it "lags by at most 2 s, plus its --pace". So it must not say that while
it lacks a commit that was acknowledged over 12 s ago; the script allows 14. CONTROL=1 keeps the update small.
"""
import os
import time

from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr, "--pace", "10s", "--max-rate", "100kB")
for _ in range(2):
    assert ship.reaches(put(primary, "k", "start"), 40)

acknowledged, worst, end = [], (0, 0), time.monotonic() + 28
while time.monotonic() < end:
    key, size = ("k", 8) if acknowledged or CONTROL else ("scan", 1_200_000)
    acknowledged.append((put(primary, key, os.urandom(size)), time.monotonic()))
    asked, status = time.monotonic(), ship.status()
    lacks_since = next((at for version, at in acknowledged if version > status["version"]), asked)
    if status["state"] == "in_step":
        worst = max(worst, (asked - lacks_since, status["lag_ms"]))
    time.sleep(0.1)
finish(
    worst[0] <= 14,
    f"with a pace of 10 s it said in_step at a lag of {worst[0]:.1f} s, with lag_ms {worst[1]}",
)
