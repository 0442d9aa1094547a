"""The standby takes over, and that is called off before any commit: it is restored from an old backup, and
the old primary is started. While it catches up over a slow link, the primary is lost. Nothing may be lost,
and in the end the standby must confirm commits and take a switchover. CONTROL=1 leaves the first takeover
out.
"""
import time

from faults import CONTROL
from group_rig import takeover
from pair_rig import Site, back_up, restore_member
from pair_stories import lose_the_primary

site = Site(spoiled=True)
backup = back_up(site.first)
site.commit(site.first, 50, 100_000)
site.first.kill()
assert CONTROL or takeover(site.standby)[0] == 0
site.standby.stop()
restore_member(site.standby, backup)
site.wiring.rates[site.standby] = 100_000
site.first.start(), site.standby.start()
time.sleep(4)
lose_the_primary(site)
site.mend()
site.hand_over(site.standby)
site.finish()
