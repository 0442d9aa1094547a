"""The standby restarts and is confirmed again. The link fails just then: the standby has logged its
confirmation, but not heard that it is committed. The primary takes over, takes commits, and restarts
without its data directory. The operator stops it to bring that back. The standby has heard of those
commits, so a plain takeover must be refused. CONTROL=1 cuts the link 2 s later.
"""
import os
import shutil
import time

from faults import CONTROL
from pair_rig import Site
from rig import until

site = Site()
first, standby = site.first, site.standby
site.wiring.round_trip = 0.2


def counts(node):
    return any(r["counts"] for r in node.status().get("members", []) if r["name"] == standby.name)


standby.kill(), standby.start()
assert until(lambda: not counts(first), 30, 0.005)
assert until(lambda: counts(first), 30, 0.005)
time.sleep(2 * bool(CONTROL))
site.wiring.cut(), site.wiring.reset()
time.sleep(1)
print("the standby counts, by its own status:", counts(standby))
site.take_over(first)
site.commit(first, 20)
first.stop()
os.rename(first.dir, first.dir + ".away")
site.wiring.round_trip = 0
site.wiring.reset(), site.wiring.heal()
first.start()
assert until(lambda: "had commits that this member lacks" in standby.status()["state_reason"], 30)
site.describe()
first.stop()
time.sleep(4)
site.describe()
site.take_over(standby, may_refuse=True)
shutil.rmtree(first.dir)
os.rename(first.dir + ".away", first.dir)
site.finish()
