"""One depot is outdated, and one runs 0.5.0. The standby is cut off, and a ship joins. The depots are stopped
while commits are sent. The primary dies, the depots are back, and the standby must take over with all that
was acknowledged. CONTROL=1 gives the depots this release.
"""
import time

from faults import CONTROL
from pair_rig import Site, upgrade
from previous import PREVIOUS, outdated

site = Site()
programs = [None] if CONTROL else [outdated(), PREVIOUS]
depots = [
    site.follower(f"depot{n}", program=each, waits=each != outdated()) for n, each in enumerate(programs)
]
site.wiring.cut()
site.follower("ship")
time.sleep(3)
[depot.stop() for depot in depots]
site.offer(site.first)
site.first.kill()
[depot.start() for depot in depots]
site.take_over(site.standby)
upgrade(depots[0])
site.finish()
