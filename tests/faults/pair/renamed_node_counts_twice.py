"""Commits lack a quorum: a pair's standby is down, or three members of five are. Each node that is left
beside the primary, member or follower, restarts under another name while its last words are held up for 3 s.
It then does so again without its witness. No commit may be acknowledged. CONTROL=1 keeps the names.
"""
import shutil

from faults import CONTROL
from pair_rig import Site, must
from rig import finish

for size in 2, 5:
    site = Site(size, spoiled=True)
    link = site.link(site.first)
    relay = site.follower("relay", link)
    left = [*site.members[1 : size // 2], site.follower("ship", relay, site.first)]
    for member in site.members[size // 2 :]:
        member.kill()
    made = site.offer(site.first, 1)
    link.delay, site.wiring.round_trip = 3, 6
    made += site.offer(site.first, 2)
    for loses_witness in False, True:
        for node in left:
            node.kill()
            if loses_witness:
                shutil.rmtree(node.state)
            node.name += "" if CONTROL else "-2"
            site.wiring.round_trip = 0
            node.start()
        made += site.offer(site.first)
    must(not made, f"{made} commits were acknowledged by {size // 2} of {size} members")
    site.close()
finish(True, "no node counted twice")
