"""A client pipelines commits with IDs, and the primary is lost or stopped at once. After the takeover every
resend must get its first answer. Each round has another link between the members. CONTROL=1 waits 3 s first.
"""
import signal
import time

from faults import CONTROL
from pair_rig import Site
from pair_stories import Burst
from rig import finish

ROUNDS = [  # commits, bytes a second, round trip, and how the primary ends
    (20_000, 0, 0, signal.SIGKILL),
    (20_000, 125_000_000, 0, signal.SIGKILL),
    (2_000, 0, 0.02, signal.SIGKILL),
    (200, 125_000, 0, signal.SIGKILL),
    (20_000, 100_000, 0, signal.SIGTERM),
]
for count, rate, round_trip, end in ROUNDS:
    site = Site()
    site.follower("depot")
    site.wiring.rates[site.standby], site.wiring.round_trip = rate, round_trip
    burst = Burst(site.first, count)
    time.sleep(3 * CONTROL)
    site.first.kill(end)
    site.take_over(site.standby)
    burst.resend(site.standby)
    site.close()
finish(True, "every resend got its first answer")
