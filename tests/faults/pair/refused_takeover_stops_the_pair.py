"""The link is cut, and the primary takes over and commits. It dies, and its depot calls the standby. A
takeover there is rightly refused. Once both are back, the pair must go on. CONTROL=1 gives no such command.
"""
from faults import CONTROL
from pair_rig import Site, must
from rig import until

site = Site()
depot = site.follower("depot")
site.wiring.cut()
site.take_over(site.first)
assert depot.reaches(site.commit(site.first, 20), 60)
site.first.kill(), site.wiring.reset()
until(lambda: "a follower holds" in site.standby.status()["state_reason"], 60)
site.describe()
must(CONTROL or not site.take_over(site.standby, may_refuse=True), "it took over")
site.finish()
