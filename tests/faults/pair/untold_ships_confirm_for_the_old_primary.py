"""The standby takes over while its link to the primary carries words in one direction only, first one and
then the other. One ship crashes during the command, and another's link to its relay goes silent. Both then
reach only the old primary, which must acknowledge nothing. CONTROL=1 cuts both directions.
"""
import threading
import time

from faults import CONTROL
from pair_rig import Site
from pair_stories import acknowledges_nothing
from rig import finish

for primary_is_deaf in True, False:
    site = Site()
    ashore, to_old, to_new = site.link(site.first), site.link(site.first), site.link(site.standby)
    to_relay = site.link(site.follower("relay", ashore, site.standby))
    site.follower("below", to_old, to_relay, relays=False)
    crashing = site.follower("crashing", to_old, to_new)
    ashore.cut = to_old.cut = True
    site.wiring.cut(*site.members[:: -1 if primary_is_deaf else 1], one_way=not CONTROL)
    time.sleep(6)
    threading.Timer(0.02, crashing.kill).start()
    to_relay.cut = to_new.cut = True
    site.take_over(site.standby)
    crashing.proc.wait()
    to_old.cut = False
    crashing.start()
    acknowledges_nothing(site)
    site.close()
finish(True, "the replaced primary acknowledged nothing")
