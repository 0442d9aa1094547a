"""A token is revoked while the standby is cut off, and the primary dies. If that was acknowledged, the token
must get nothing after the takeover. Otherwise it is revoked on the old primary, which has come back out of
reach and then within it, and at last on the new one. CONTROL=1 cuts nothing.
"""
from faults import CONTROL
from pair_rig import Site
from pair_stories import Thief

site = Site()
site.follower("relay")
thief = Thief(site)
if not CONTROL:
    site.wiring.cut()
revoked = thief.revoke(site.first)
site.first.kill(), site.wiring.reset()
site.take_over(site.standby)
if not (revoked or thief.revoke(site.first.start())):
    site.mend()
    assert thief.revoke(site.first) or thief.revoke(site.standby)
thief.gets_nothing_from(site.standby)
site.finish()
