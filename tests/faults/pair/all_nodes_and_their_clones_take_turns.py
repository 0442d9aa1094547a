"""Clones with other names run in place of every standby and follower, and get commits. They and the primary
are lost, and the originals start. Nothing may be lost. CONTROL=1 starts the clones again.
"""
from faults import CONTROL, own_mounts

own_mounts()
from clone_rig import take_clone
from pair_rig import Site
from pair_stories import lose_the_primary
from rig import finish

for size in 2, 3:
    site = Site(size, on_disks=[2, 3])
    nodes = [*site.members[1:], site.follower("depot", disk_mb=100)]
    boots = {node.name: take_clone(node) for node in nodes}
    for name, boot in boots.items():
        boot(True, f"{name}-clone")
    site.goes_on(site.first)
    assert nodes[-1].reaches(site.commit(site.first, 20), 20)
    for node in site.first, *nodes:
        node.kill()
    for name, boot in boots.items():
        boot(CONTROL, name + "-clone" * CONTROL)
    lose_the_primary(site)
    site.close()
finish(True, "no acknowledged commit was lost")
