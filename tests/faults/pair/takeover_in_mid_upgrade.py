"""A site of 0.5.0 upgrades its standby first. The primary goes on with a depot and a ship,
which take 200 commits. `takeover` must lose none of them, while that primary runs or once it is lost with
them. CONTROL=1 gives no such command.
"""
from faults import CONTROL
from pair_rig import must
from previous import PREVIOUS
from rig import finish
from upgrade_rig import OldSite

site = OldSite(PREVIOUS)
others = [site.follower("depot"), site.follower("ship", relays=False)]
site.upgrade(site.standby)
must(CONTROL or not site.take_over(site.standby, may_refuse=True), "there are two primaries")
site.commit(site.first, 200)
for node in site.first, *others:
    node.kill()
CONTROL or site.take_over(site.standby, may_refuse=True)
site.close()
finish(True, "no acknowledged commit was lost")
