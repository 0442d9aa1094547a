"""In a site of each earlier release, the standby confirms 200 commits and is restored from an older backup.
The primary is lost. The standby is upgraded, and told to take over. Nothing may be lost. CONTROL=1 restores
nothing.
"""
from faults import CONTROL, read
from pair_rig import back_up, restore
from rig import finish
from upgrade_rig import OldSite

for release in "TIDEMARK_OLD", "TIDEMARK_PREVIOUS", "TIDEMARK_0_3":
    site = OldSite(release)
    read(site.standby, "cargo")
    backup = back_up(site.standby)
    site.commit(site.first, 200)
    site.standby.stop(), site.first.kill()
    if not CONTROL:
        restore(site.standby, "--from", backup)
    site.upgrade(site.standby.start())
    site.take_over(site.standby, may_refuse=True)
    site.close()
finish(True, "no acknowledged commit was lost")
