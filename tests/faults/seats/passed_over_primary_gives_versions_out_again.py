"""A pair's link fails, and the standby is told to take over. It acknowledges 200 commits. Then it reboots
without its data disk, so it starts on an empty directory, with its state directory as it was. The link is
back by then, and the old primary has run all along. Nobody runs a second takeover.

The manual allows that those commits are lost. But no two commits may have one version, and WAITVERSION may
not say that a lost one survived. So the old primary must skip, as it does if it has restarted, or take no
commits.

With CONTROL=1 the old primary restarts too.
"""
import shutil

import rig
from faults import CONTROL
from pair_rig import Site

site = Site()
m1, m2 = site.members
site.wiring.cut()
site.take_over(m2)
lost = {site.commit(m2) for _ in range(200)}

m2.kill()
shutil.rmtree(m2.dir)
if CONTROL:
    m1.kill()
    m1.start()
site.wiring.reset()
site.wiring.heal()
m2.start()
site.whole(20)
site.describe()

twice = lost & {site.send(m1, timeout=5) for _ in range(210 if site.leader_now() else 0)}
waited = m1.call("WAITVERSION", max(lost), 0)
rig.finish(
    not twice and not isinstance(waited, list),
    f"{len(twice)} acknowledged versions were given to other commits,"
    f" and WAITVERSION of the lost version {max(lost)}"
    f" answers {str(waited)[:50]}",
)
