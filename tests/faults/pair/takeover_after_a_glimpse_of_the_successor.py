"""The standby takes over, takes commits, and crashes. It restarts within reach of the old primary, and dies
before it can be elected. The old one has heard from it, and must not take over without those commits.
CONTROL=1 lets the two elect a primary first.
"""
import time

from faults import CONTROL
from pair_rig import Site
from rig import until

site = Site()
site.wiring.cut()
site.take_over(site.standby)
site.commit(site.standby, 20)
term = site.standby.status()["term"]
site.standby.kill(), site.wiring.reset(), site.wiring.heal()
site.standby.start()
assert until(lambda: site.first.status()["term"] >= term, 30, 0.01)
if CONTROL:
    site.mend()
site.standby.kill()
time.sleep(3)  # what a caller says that it holds is heeded for a while
site.take_over(site.first, may_refuse=True)
site.finish()
