"""Depots and ships of 0.2.0 and 0.3.0, and a ship below each such depot, know only the primary. That is cut
off, and the standby takes over. The old primary must acknowledge nothing: as it runs on, after a clean
restart, and after all of them were killed and started. CONTROL=1 gives the followers this release.
"""
from faults import CONTROL
from pair_rig import Site, upgrade
from pair_stories import acknowledges_nothing

site = Site()
for release in [None] if CONTROL else ["TIDEMARK_PREVIOUS", "TIDEMARK_0_3"]:
    depot = site.follower(f"depot-{release}", site.first, release=release)
    site.follower(f"ship-{release}", site.first, release=release, relays=False)
    site.follower(f"below-{release}", depot, site.first, relays=False)
site.wiring.cut()
site.take_over(site.standby)
acknowledges_nothing(site, 15)
site.first.stop(), site.first.start()
acknowledges_nothing(site, 10)
for node in site.first, *site.followers:
    node.kill(), node.start()
acknowledges_nothing(site, 10)
for node in site.followers:
    upgrade(node)
site.finish()
