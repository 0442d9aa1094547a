"""The primary is killed in the middle of a write, and the standby takes over. The old primary is restarted,
as its unit would, with a follower beside it. It must acknowledge nothing, out of the new one's reach or
within it. CONTROL=1 leaves its logs whole.
"""
import glob
import os

from faults import CONTROL
from pair_rig import Site, must
from pair_stories import acknowledges_nothing

site = Site()
site.follower("beside", site.first)
site.follower("depot")
site.first.kill()
for stem in [] if CONTROL else ["log", "entries"]:
    with open(max(glob.glob(f"{site.first.dir}/{stem}.*")), "r+b") as log:
        log.seek((len(log.read().rstrip(b"\0")) + 7) // 8 * 8)
        log.write(os.urandom(300))
site.take_over(site.standby)
site.wiring.cut()
site.first.start()
acknowledges_nothing(site)
site.first.kill()
site.wiring.heal()
must(not site.offer(site.first.start(wait=0)), "the old primary acknowledged commits beside the new one")
site.finish()
