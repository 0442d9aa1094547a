"""Both members restart, and the pair is idle. The link fails, and a client's commit makes the primary log a
skip that is never committed. The standby, whose clock is 10 s slow, takes over, takes commits, and restarts
without its data directory. Its versions are below that skip. The old primary hears of them, and must refuse
a plain takeover. CONTROL=1 gives the standby the right time.
"""
import os
import shutil
import time

from command_rig import clock
from faults import CONTROL
from pair_rig import Site
from rig import BIN, Node, until

nodes = [Node("m1").init(), Node("m2")]
if not CONTROL:
    nodes[1].program = [*clock("-10"), BIN]
site = Site(nodes=nodes)
old, successor = nodes
for node in nodes:
    node.kill()
for node in nodes:
    node.start()
site.lead_from(old)
time.sleep(15)  # longer than the clocks differ
site.wiring.cut()
print("the old primary answers:", old.call("SET", "k", 1)[:40])
print("its log ends at", [row["version"] for row in old.status()["members"] if row["self"]])
site.take_over(successor)
print("the successor has reached", site.commit(successor, 20))
successor.stop()
os.rename(successor.dir, successor.dir + ".away")
site.wiring.reset(), site.wiring.heal()
successor.start()
print("it knows:", until(lambda: "had commits that this member lacks" in old.status()["state_reason"], 6))
site.describe()
site.take_over(old, may_refuse=True)
successor.stop()
shutil.rmtree(successor.dir)
os.rename(successor.dir + ".away", successor.dir)
site.finish()
