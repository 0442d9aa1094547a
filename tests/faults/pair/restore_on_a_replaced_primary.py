"""The standby takes over, is backed up, and takes 200 commits. The backup is restored on the old primary's
machine without --force, while the new primary runs and again once that has died. It is then tried on an
emptied directory. Each must be refused, and the commits must stay. CONTROL=1 restores nothing.
"""
import os
import shutil

from faults import CONTROL
from pair_rig import Site, back_up, must, refuses_restore
from rig import TMP

site = Site(spoiled=True)
depot = site.follower("depot", relays=False)
site.first.kill()
site.take_over(site.standby)
backup = back_up(site.standby)
assert depot.reaches(site.commit(site.standby, 200), 30)
for _ in range(0 if CONTROL else 2):
    refuses_restore(site.first, "--from", backup)
    site.standby.kill()
if not CONTROL:
    shutil.rmtree(site.first.dir), os.mkdir(site.first.dir)
    shutil.copy(f"{TMP}/primary.key", site.first.dir)
    code, said = site.first.tool("restore", "--from", backup, "--patience", "3s")
    must(code == 6, f"restore into an empty directory exits {code}: {said}")
site.finish()
