"""Outdated depots and ships, others of 0.5.0, and a ship below each such depot, know only the primary. That
is cut off, and the standby takes over. The old primary must acknowledge nothing: as it runs on, after a clean
restart, and after all of them were killed and started. CONTROL=1 gives the followers this release.
"""
from faults import CONTROL
from pair_rig import Site, upgrade
from pair_stories import acknowledges_nothing
from previous import PREVIOUS, outdated

site = Site()
for release, program in (
    {"new": None}.items() if CONTROL else {"outdated": outdated(), "old": PREVIOUS}.items()
):
    how = {"program": program, "waits": release != "outdated"}
    depot = site.follower(f"depot-{release}", site.first, **how)
    site.follower(f"ship-{release}", site.first, relays=False, **how)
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
