"""Each member takes over in turn, and the second takes 200 commits. The first one's machine comes back, and
`takeover` is run on it again, out of the other's reach and then within it. It must refuse, also with an empty
`--force=`, and the commits must stay. CONTROL=1 only starts it.
"""
from faults import CONTROL
from group_rig import takeover
from pair_rig import Site, must

site = Site()
site.follower("depot")
site.first.kill()
site.take_over(site.standby)
site.mend()
site.standby.kill()
site.take_over(site.first)
site.commit(site.first, 200)
site.wiring.cut()
site.standby.start()
if not CONTROL:
    must(not site.take_over(site.standby, may_refuse=True), "there are two primaries")
    must(takeover(site.standby, "--force=")[0] != 0, "an empty --force= forces")
    site.mend()
    must(not site.take_over(site.standby, may_refuse=True), "a primary that answers was deposed")
site.commit(site.first)
site.finish()
