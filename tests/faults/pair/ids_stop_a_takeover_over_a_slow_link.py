"""Three members hold 300,000 IDs. The primary dies, and one standby lacks a commit that the other has, behind
a link of 2 Mbit/s. `takeover` on the first must fetch that commit, and pass. CONTROL=1 leaves the link fast.
"""
from faults import CONTROL
from pair_rig import Site
from pair_stories import Burst, reunite_standbys

site = Site(3)
burst = Burst(site.first, 300_000, keys=10)
assert site.standby.reaches(burst.versions[-1], 60) and site.whole()
site.wiring.cut(site.standby)
site.commit(site.first)
reunite_standbys(site)
site.wiring.rates[site.standby] = 0 if CONTROL else 250_000
site.take_over(site.standby)
site.wiring.rates = {}
burst.resend(site.standby)
site.finish()
