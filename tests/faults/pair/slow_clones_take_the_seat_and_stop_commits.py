"""The standby is in step throughout. Four machines made from an older image of it start under names of their
own, on narrow links. Commits must go on, and the standby must keep its seat. CONTROL=1 leaves them off.
"""
import time

from clone_rig import copy_beside
from faults import CONTROL
from pair_rig import Site
from rig import finish

site = Site(spoiled=True)
site.standby.stop()
clones = [copy_beside(site, site.standby, f"clone{number}") for number in range(4)]
site.mend()
site.commit(site.first, size=8 << 20)
for clone in [] if CONTROL else clones:
    site.wiring.rates[clone] = 50_000
    site.stand_in(clone, site.standby)
for _ in range(20):
    site.commit(site.first)
    time.sleep(0.4)
site.first.kill()
site.take_over(site.standby)
finish(True, "commits went on, and the standby took over with them all")
