"""As pair/takeover_after_a_glimpse_of_the_successor, but only the old primary is upgraded. The successor, of
release 0.5.0, says in each call that it stores a later version. CONTROL=1 lets the two elect a primary first.
"""
import time

from faults import CONTROL
from pair_rig import Site
from previous import PREVIOUS
from rig import Node, until

nodes = [Node("m1").init(), Node("m2")]
nodes[1].program = [PREVIOUS]
site = Site(nodes=nodes)
site.wiring.cut()
site.take_over(site.standby)
site.commit(site.standby, 20)
site.standby.kill(), site.wiring.reset(), site.wiring.heal()
site.standby.start()
assert until(lambda: site.first.status().get("term", 0) >= 2, 30, 0.01)
if CONTROL:
    site.mend()
site.standby.kill()
time.sleep(3)
site.take_over(site.first, may_refuse=True)
site.finish()
