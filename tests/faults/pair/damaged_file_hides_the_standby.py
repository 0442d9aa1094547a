"""The standby is down, and commits are sent while a ship follows. The ship goes offline. The primary restarts
with a bad sector in its list of followers, or in that of members, and is sent more. The standby returns on a
slow link, and the primary is lost. Nothing may be lost with it. CONTROL=1 leaves the sector alone.
"""
import os
import time

from faults import CONTROL
from pair_rig import Site, damage
from pair_stories import lose_the_primary
from rig import finish, until

for file in "fleet", "member":
    site = Site(spoiled=True)
    ship = site.follower("ship")
    assert until(lambda: os.path.exists(f"{site.first.dir}/fleet"), 20)
    site.commit(site.first, 200, 50_000)
    site.standby.stop()
    site.offer(site.first, 2)
    ship.stop(), site.first.stop()
    if not CONTROL:
        damage(f"{site.first.dir}/{file}")
    site.offer(site.first.start())
    site.wiring.rates[site.standby] = 200_000
    site.standby.start()
    time.sleep(2)
    lose_the_primary(site)
    ship.start()
    site.close()
finish(True, "no acknowledged commit was lost")
