"""Both members are killed. The primary's file `fleet` is damaged, and the standby is rebuilt with its name
and address. Commits must go on with no operator. CONTROL=1 leaves the file whole.
"""
import os

from faults import CONTROL
from pair_rig import Site, damage, wipe
from rig import until

site = Site(spoiled=True)
site.follower("depot")
assert until(lambda: os.path.exists(f"{site.first.dir}/fleet"), 20)
site.first.kill(), site.standby.kill()
if not CONTROL:
    damage(f"{site.first.dir}/fleet")
wipe(site.standby)
site.finish()
