"""The primary hangs. Twelve ships have no fleet port, one has --pace 10m, one starts while `takeover` runs,
and an outdated depot is upgraded in the outage. The command must need no --force, and they must all follow.
CONTROL=1 has only a depot of this release.
"""
import signal
import time

from faults import CONTROL
from pair_rig import Site, is_up, must, upgrade
from previous import outdated

site = Site()
depot = site.follower("depot")
if not CONTROL:
    ships = [site.follower(f"ship{n}", *site.members, depot, relays=False) for n in range(12)]
    quiet = site.follower("quiet", *site.members, depot, relays=False, options=("--pace", "10m"))
    old = site.follower("outdated", program=outdated(), waits=False)
site.first.proc.send_signal(signal.SIGSTOP)
time.sleep(4)
if not CONTROL:
    upgrade(old)
    ships[0].stop(), ships[0].start(wait=0)
site.take_over(site.standby)
if not CONTROL:
    quiet.stop()
version = site.commit(site.standby)
for node in filter(is_up, site.followers):
    must(node.reaches(version, 60), f"{node.name} does not follow the new primary")
site.finish()
