"""A ship is at sea. The standby is stopped, and copied to a second machine, which has another name and starts
first. The standby then starts as before. Commits must go on, with the copy and once it has gone.
CONTROL=1 starts the standby first.
"""
import time

from clone_rig import copy_beside
from faults import CONTROL
from pair_rig import Site
from rig import finish

site = Site(spoiled=True)
site.follower("ship").stop()
site.standby.stop()
copy = copy_beside(site, site.standby, "copy")
if CONTROL:
    site.mend()
site.stand_in(copy, site.standby)
time.sleep(3)
if not CONTROL:
    site.standby.start()
time.sleep(5)
site.goes_on(site.first)
site.commit(site.first, 200)
copy.kill()
site.goes_on(site.first)
site.is_held_by(site.first)
finish(True, "commits go on")
