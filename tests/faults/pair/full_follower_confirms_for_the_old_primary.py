"""A depot's disk is full while the primary is killed and the standby takes over. It is stopped and given
room, and comes up beside the old primary. That must acknowledge nothing. CONTROL=1 leaves the disk its room.
"""
from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site, fill, follow
from pair_stories import acknowledges_nothing
from rig import until

site = Site()
depot = site.follower("depot", disk_mb=100)
give_room = CONTROL or fill(depot.disk)
site.first.kill()
site.take_over(site.standby)
until(lambda: depot.status().get("source") == site.standby.addr, 10)
depot.stop()
CONTROL or give_room()
site.wiring.cut()
follow(depot, site.first.start())
acknowledges_nothing(site)
site.finish()
