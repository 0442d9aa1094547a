"""Both members and a follower are stopped cleanly, and their directories are moved to new disks, as by
`cp -a`. Neither can tell that from old backups, so the operator vouches for one, as its status advises.
Commits must then go on, with nothing lost. CONTROL=1 moves only the primary, which needs no operator.
"""
import os

from faults import CONTROL, copy_out
from pair_rig import Site

site = Site(spoiled=True)
nodes = [site.follower("depot"), site.standby, site.first]
for node in nodes:
    node.stop()
for node in [site.first] if CONTROL else nodes:
    copy_out(node.dir, node.state)()
for node in nodes:
    node.start()
if not CONTROL:
    reason = site.first.status()["state_reason"]
    print(reason)
    site.first.stop()
    os.remove(reason.partition("stop this member, remove ")[2].split()[0])
site.finish()
