"""The standby is on a slow link, and --seal-interval is long. The primary acknowledges 3 MB of commits and is
stopped at once. The standby must go on with them all. CONTROL=1 leaves the link fast.
"""
from faults import CONTROL
from pair_rig import Site

site = Site(options=("--seal-interval", "10s"))
site.wiring.rates[site.standby] = 0 if CONTROL else 200_000
site.commit(site.first, 300, 10_000)
assert site.first.stop() == 0
site.take_over(site.standby)
site.finish()
