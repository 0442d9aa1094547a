"""A pair's link fails, and the primary is told to take over. It acknowledges 200 commits, and then its disk
is lost. The link is mended, and the operator replaces the lost member on an empty directory. The standby,
which ran all along, is elected. Nobody runs a second takeover.

Those commits were on one disk, and are gone. But no two commits may have one version, and WAITVERSION may not
say that a lost one survived. So the new primary must skip, or take no commits.

With CONTROL=1 the standby has restarted too.
"""
import rig
from seat_rig import mend_links
from faults import CONTROL
from pair_rig import Site, wipe

site = Site()
m1, m2 = site.members
site.wiring.cut()
assert rig.until(lambda: not m1.status()["group"]["has_majority"], 20)
site.take_over(m1)
lost = {site.commit(m1) for _ in range(200)}

m1.kill()
wipe(m1)
if CONTROL:
    m2.kill()
    m2.start()
mend_links(site)
m1.start()
site.whole(20)
site.describe()

twice = lost & {site.send(m2, timeout=5) for _ in range(210 if site.leader_now() else 0)}
waited = m2.call("WAITVERSION", max(lost), 0)
rig.finish(
    not twice and not isinstance(waited, list),
    f"{len(twice)} acknowledged versions were given to other commits,"
    f" and WAITVERSION of the lost version {max(lost)}"
    f" answers {str(waited)[:50]}",
)
