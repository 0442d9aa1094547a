"""Both members and a follower are stopped, and come back under new names, as containers do that are made
anew. Commits must go on. CONTROL=1 keeps the names.
"""
from faults import CONTROL
from pair_rig import Site

site = Site()
nodes = [site.follower("depot"), site.standby, site.first]
for node in nodes:
    node.stop()
for node in nodes:
    node.name += "" if CONTROL else "-2"
    node.start()
site.finish()
