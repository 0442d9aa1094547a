"""The primary is cut off, and is sent commits throughout. While `takeover` runs, its links to the standby and
a ship come back for a moment, and it dies. If the command refuses, it is given again. Nothing may be lost.
Each round has other times. CONTROL=1 leaves the links cut.
"""
import threading
import time

from faults import CONTROL
from group_rig import takeover
from pair_rig import Site, is_up, must


def write(node):
    while is_up(node):
        site.send(node)
        time.sleep(0.005)


def come_back_and_die(node, after):
    time.sleep(after)
    if not CONTROL:
        site.wiring.heal()
        links[node].cut = False
    time.sleep(0.4)
    node.kill()


site = Site()
links = {member: site.link(member) for member in site.members}
site.follower("ship", *links.values(), relays=False)
for after in 0.3, 0.7, 0.8, 0.9, 1.2, 1.6:
    old, [heir] = site.primary(), site.standbys()
    threads = [
        threading.Thread(target=write, args=[old]),
        threading.Thread(target=come_back_and_die, args=[old, after]),
    ]
    site.wiring.cut()
    links[old].cut = True
    [thread.start() for thread in threads]
    code, said = takeover(heir)
    [thread.join() for thread in threads]
    must(code in (0, 6), f"takeover exits {code}: {said}")
    site.take_over(heir)
    site.mend()
site.finish()
