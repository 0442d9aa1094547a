"""The standby's disk is full while a token is revoked. Room comes back. Both members are killed, and the
standby goes on alone. The token must get nothing. CONTROL=1 leaves the disk its room.
"""
from faults import CONTROL, own_mounts

own_mounts()
import time

from pair_rig import Site, fill, must
from pair_stories import Thief
from rig import until

site = Site(on_disks=[2])
thief = Thief(site)
give_room = CONTROL or fill(site.standby.disk)
revoked = thief.revoke(site.first)
time.sleep(3)
CONTROL or give_room()
must(revoked or until(lambda: thief.revoke(site.first), 30), "with room again, the token cannot be revoked")
site.first.kill(), site.standby.kill()
site.take_over(site.standby.start(), "--force")
thief.gets_nothing_from(site.standby)
site.finish()
