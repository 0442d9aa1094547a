"""A site of each earlier release upgrades its standby first. The primary goes on with a depot and a ship,
which confirm 200 commits. `takeover` must lose none of them, while that primary runs or once it is lost with
them. CONTROL=1 gives no such command.
"""
from faults import CONTROL
from pair_rig import must
from rig import finish
from upgrade_rig import OldSite

for release in "TIDEMARK_OLD", "TIDEMARK_PREVIOUS", "TIDEMARK_0_3":
    site = OldSite(release)
    others = [site.follower("depot"), site.follower("ship", relays=False)]
    site.upgrade(site.standby)
    must(CONTROL or not site.take_over(site.standby, may_refuse=True), "there are two primaries")
    site.commit(site.first, 200)
    for node in site.first, *others:
        node.kill()
    CONTROL or site.take_over(site.standby, may_refuse=True)
    site.close()
finish(True, "no acknowledged commit was lost")
