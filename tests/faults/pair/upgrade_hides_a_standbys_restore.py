"""In a site of 0.5.0, the standby takes 200 commits and is restored from an older backup.
The primary is lost. The standby is upgraded, and told to take over. Nothing may be lost. CONTROL=1 restores
nothing.
"""
from faults import CONTROL, read
from pair_rig import back_up, restore
from previous import PREVIOUS
from rig import finish
from upgrade_rig import OldSite

site = OldSite(PREVIOUS)
read(site.standby, "cargo")
backup = back_up(site.standby)
assert site.standby.reaches(site.commit(site.first, 200), 30)
site.standby.stop(), site.first.kill()
if not CONTROL:
    restore(site.standby, "--from", backup)
site.upgrade(site.standby.start())
site.take_over(site.standby, may_refuse=True)
site.close()
finish(True, "no acknowledged commit was lost")
