"""A pair's standby is down while 200 commits rewrite four scans of 1 MB. It returns over a link of 24 Mbit/s,
and there are no more commits. It takes a copy, a delta of 4 MB, and then has the primary's version.

Until it counts, every commit is on one disk. So it must not first be sent the commits that its copy holds. It
may receive five times the delta. With CONTROL=1 the scans are written once.
"""
import os
import time

from faults import CONTROL, put
from group_rig import Pair, takeover
from rig import finish

pair = Pair(round_trip=0)
primary, standby = pair.members
assert standby.reaches(put(primary, "cargo", "aboard"), 30)
standby.kill()
assert takeover(primary)[0] == 0
for number in range(4 if CONTROL else 200):
    put(primary, f"scan/{number % 4}", os.urandom(1_000_000))
pair.wiring.rates[standby] = 3_000_000

began = time.time()
standby.start()
counts = pair.whole(90)
received = standby.status()["fleet_bytes_received"] / 1e6
finish(
    counts and received <= 20,
    f"the member lacked 4 MB, and received {received:.0f} MB in {time.time() - began:.0f} s before it"
    " counted",
)
