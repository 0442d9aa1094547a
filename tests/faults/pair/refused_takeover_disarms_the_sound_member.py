"""The standby's volume is rolled back, and the primary is out of reach. `takeover --force` on the standby is
refused, since a depot holds more. The link returns: the primary never stopped, and has every commit. The
operator empties the standby and takes over on the primary, as the manual says for a member that is lost or
emptied. That must work. CONTROL=1 gives the standby no command.
"""
import time

from faults import CONTROL, own_mounts

own_mounts()
from clone_rig import take_clone
from group_rig import takeover
from pair_rig import Site, must, wipe
from rig import until

site = Site(on_disks=[2], spoiled=True)
sound, stale, depot = site.first, site.standby, site.follower("depot")
boot = take_clone(stale)
site.mend()
site.lead_from(sound)
assert depot.reaches(site.commit(sound, 20), 30)
site.wiring.cut()
stale.kill(), site.wiring.reset()
boot(True, stale.name)
depot.stop(), depot.start()
# The depot finds its primary silent, and calls the other.
until(lambda: "a follower holds" in stale.status().get("state_reason", ""), 60)
if not CONTROL:
    code, said = takeover(stale, "--force")
    print(f"takeover --force on {stale.name} exits {code}: {said}")
    assert code == 6 and "a follower holds" in said
site.wiring.reset(), site.wiring.heal()
time.sleep(6)
site.describe()
stale.stop(), wipe(stale)
time.sleep(3)
site.describe()
must(
    site.take_over(sound, may_refuse=True) or site.take_over(sound, "--force", may_refuse=True),
    "the member that has every commit refuses to take over, even by force",
)
site.finish()
