"""A ship is at sea. The standby restarts under another name, and then under the old one. It does so again
with a restart of the primary in between. Commits must go on under each name. CONTROL=1 keeps the name.
"""
from faults import CONTROL
from pair_rig import Site


def restart_as(name):
    site.standby.stop()
    site.standby.name = "m2" if CONTROL else name
    site.mend()


site = Site()
site.follower("ship").stop()
restart_as("m2.example")
restart_as("m2")
restart_as("m2.example")
site.primary().stop()
site.mend()
restart_as("m2")
site.finish()
