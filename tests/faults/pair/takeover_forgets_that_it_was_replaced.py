"""The standby takes over, and takes commits. The old primary returns on a slow link, so it hears of that and
gets few of them. The new one dies. The old one must not take over without them, before or after a restart.
CONTROL=1 lets it catch up.
"""
from faults import CONTROL
from pair_rig import Site
from rig import until

site = Site()
depot = site.follower("depot")
site.wiring.cut()
site.take_over(site.standby)
depot.stop()
site.commit(site.standby, 200, 25_000)
site.wiring.rates[site.first] = 50_000
site.wiring.heal()
assert until(lambda: site.first.status()["term"] == site.standby.status()["term"], 30)
if CONTROL:
    site.mend()
site.standby.kill(), site.wiring.reset(), depot.start()
site.take_over(site.first, may_refuse=True)
site.first.stop()
site.take_over(site.first.start(), may_refuse=True)
site.finish()
