"""A token is revoked. The standby is cut off while commits are sent and a ship follows, and the ship and the
primary are lost. The revoked machine runs with the file `fleet` of a later trial database. The standby must
take over with all that was acknowledged, and not feed it. CONTROL=1 leaves that machine its own file.
"""
import shutil
import time

from faults import CONTROL
from pair_rig import Ledger, Site
from pair_stories import Thief

site = Site()
ship, thief = site.follower("ship"), Thief(site)
assert thief.revoke(site.first)
site.wiring.cut()
site.offer(site.first)
ship.stop(), site.first.kill()
if not CONTROL:
    trial = site.node("trial")
    assert trial.tool("init")[0] == 0
    Ledger().commit(trial.primary(), 10)
    trial.stop(), trial.start(), time.sleep(1.5), trial.stop()
    shutil.copy(f"{trial.dir}/fleet", thief.node.dir)
thief.call(site.standby)
site.take_over(site.standby)
thief.gets_nothing_from(site.standby)
ship.start()
site.finish()
