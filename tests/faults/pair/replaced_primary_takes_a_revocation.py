"""The primary is cut off and runs on, and the standby takes over. A revocation on the old primary must be
refused, also when it is sent again, or else hold on the new one. CONTROL=1 revokes on the new one.
"""
from faults import CONTROL
from pair_rig import Site
from pair_stories import Thief

site = Site()
thief = Thief(site)
site.wiring.cut()
site.take_over(site.standby)
if any(thief.revoke(site.standby if CONTROL else site.first) for _ in range(2)):
    site.mend()
    thief.gets_nothing_from(site.standby)
site.finish()
