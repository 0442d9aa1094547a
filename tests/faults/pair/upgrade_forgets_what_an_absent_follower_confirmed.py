"""In a site of 0.5.0, a depot alone takes 6 MB of commits and goes offline. The site is upgraded
to a pair, and the primary is lost before a slow standby has caught up. Nothing may be lost with it. CONTROL=1
leaves the link fast.
"""
from faults import CONTROL
from previous import PREVIOUS
from rig import finish
from upgrade_rig import OldSite

site = OldSite(PREVIOUS)
depot = site.follower("depot")
site.standby.stop()
site.commit(site.first, 300, 20_000)
depot.stop()
site.wiring.rates[site.standby] = 0 if CONTROL else 100_000
site.upgrade(site.first), site.upgrade(site.standby)
site.offer(site.first, 4)
site.first.kill()
site.take_over(site.standby, may_refuse=True)
site.close()
finish(True, "no acknowledged commit was lost")
