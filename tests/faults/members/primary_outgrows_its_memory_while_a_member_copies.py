"""One member of three is replaced over a link of 80 Mbit/s, while 100 MB of scans are overwritten faster than
that. Beside its cache a primary needs 512 MiB, so with 16 MB of cache and no commit IDs it must stay under
640 MiB.
CONTROL=1 leaves that member off.
"""
# Takes minutes
import os
import time

from command_rig import commit
from faults import CONTROL
from group_rig import Pair
from pair_rig import wipe
from rig import finish

group = Pair(3, options=("--cache-mb", 16), round_trip=0)
primary, _, last = group.members
last.kill(), wipe(last)
for number in range(100):
    commit(primary, "PUT", f"scan/{number}", os.urandom(1 << 20))
group.wiring.rates[last] = 10_000_000
if not CONTROL:
    last.start()
peak, number, end = 0, 0, time.time() + 90
while peak <= 800 and time.time() < end and number < 4000:
    commit(primary, "PUT", f"scan/{(number := number + 1) % 100}", os.urandom(1 << 20))
    peak = max(peak, primary.rss_mb("RssAnon"))
finish(peak < 640, f"the primary reached {peak} MiB, after {number} MB of commits")
