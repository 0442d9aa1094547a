"""The standby is cut off. A new follower joins, commits are sent, and the primary dies. The standby must take
over with all that was acknowledged, and the follower must have shown nothing else. CONTROL=1 cuts nothing.
"""
from faults import CONTROL
from pair_rig import Site, must
from rig import Err

site = Site()
if not CONTROL:
    site.wiring.cut()
newcomer = site.follower("newcomer")
site.offer(site.first)
site.first.kill()
shown, restore_id = newcomer.call("VERSION")[:2]
site.take_over(site.standby)
must(not isinstance(site.standby.call("WAITVERSION", shown, 0), Err), f"version {shown} was abandoned")
site.mend()
must(newcomer.call("VERSION")[1] == restore_id, "the follower took a new restore id")
site.finish()
