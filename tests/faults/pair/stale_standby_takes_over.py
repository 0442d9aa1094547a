"""For maintenance the primary is stopped, and then the standby. Only the primary is started again, and is
sent commits. It dies, along with a depot and, in a group of three, the member that confirmed them. The
standby starts, and is told to take over. Nothing may be lost. CONTROL=1 starts the standby with the primary.
"""
from faults import CONTROL
from pair_rig import Site
from pair_stories import lose_the_primary
from rig import finish

for size in 2, 3:
    site = Site(size)
    depot = site.follower("depot")
    site.follower("ship", relays=False)
    site.first.stop(), site.standby.stop()
    site.first.start()
    if CONTROL:
        site.standby.start()
    if size == 3 and not CONTROL:
        site.take_over(site.last, "--force")
    site.offer(site.primary(3) or site.first)
    for node in depot, *site.members:
        node.kill()
    site.standby.start()
    lose_the_primary(site)
    depot.start()
    site.close()
finish(True, "no acknowledged commit was lost")
