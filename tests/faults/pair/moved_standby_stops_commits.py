"""A ship is at sea. The standby's directories are moved to a new disk after a clean stop, and then again,
with a new address. Commits must go on each time with no operator, and it must take a switchover.
CONTROL=1 only restarts it.
"""
from faults import CONTROL, copy_out
from pair_rig import Site
from rig import free_port

site = Site(spoiled=True)
site.follower("ship").stop()
for address in site.standby.addr, f"127.0.0.1:{free_port()}":
    site.standby.stop()
    if not CONTROL:
        copy_out(site.standby.dir, site.standby.state)()
    if not CONTROL and address != site.standby.addr:
        site.standby.addr = address
    site.enlist(site.standby)
    site.mend()
site.hand_over(site.standby)
site.finish()
