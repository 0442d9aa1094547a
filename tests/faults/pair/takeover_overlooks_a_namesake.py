"""The standby is cut off, and runs on. An empty machine with its name calls the primary, as do two ships that
share a name. That machine, one ship and the primary are lost, and the standby takes over. Nothing may be
lost. CONTROL=1 gives each a name of its own.
"""
from faults import CONTROL
from pair_rig import Site, follow

site = Site(spoiled=True)
ashore = site.link(site.first)
site.follower("ship", ashore, relays=False, options=("--source", ashore.addr))
second = site.follower("other-ship", site.first, relays=False, options=("--source", site.first.addr))
second.stop()
ashore.cut = True
site.wiring.cut(site.standby)
namesake = site.node("spare")
if not CONTROL:
    second.name, namesake.name = "ship", site.standby.name
second.start()
site.stand_in(namesake, site.standby)
site.offer(site.first, 15)
second.stop(), namesake.kill(), site.first.kill()
site.take_over(site.standby)
for ship in site.followers:
    ship.stop()
    follow(ship, *site.members, relays=False)
site.finish()
