"""The standby takes over, takes commits, and restarts without its data directory, as if a volume were not
mounted. The old primary hears of those commits, refuses a takeover, and says to bring that directory back.
The operator stops the successor to do so. A plain takeover must still not lose them.
CONTROL=1 asks only while the successor runs.
"""
import os
import shutil
import time

from faults import CONTROL
from pair_rig import Site, must
from rig import until

site = Site()
old, successor = site.first, site.standby
site.wiring.cut()
site.take_over(successor)
site.commit(successor, 20)
successor.stop()
os.rename(successor.dir, successor.dir + ".away")
site.wiring.reset(), site.wiring.heal()
successor.start()
assert until(lambda: "had commits that this member lacks" in old.status()["state_reason"], 30)
must(not site.take_over(old, may_refuse=True), "it took over")
successor.stop()
time.sleep(4)
site.describe()
CONTROL or site.take_over(old, may_refuse=True)
shutil.rmtree(successor.dir)
os.rename(successor.dir + ".away", successor.dir)
site.finish()
