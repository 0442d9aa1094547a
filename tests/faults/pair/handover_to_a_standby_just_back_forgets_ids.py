"""The primary goes on alone, and takes 20,000 commits with IDs. The standby returns over a link with a round
trip of 20 ms, and the primary is stopped. Each resend must get its first answer. CONTROL=1 keeps the standby
up.
"""
from faults import CONTROL
from pair_rig import Site
from pair_stories import Burst

site = Site()
site.follower("depot")
site.wiring.round_trip = 0.02
if not CONTROL:
    site.standby.stop()
    site.take_over(site.first)
burst = Burst(site.first)
if not CONTROL:
    site.standby.start()
assert site.whole()
site.first.stop()
site.take_over(site.standby)
burst.resend(site.standby)
site.finish()
