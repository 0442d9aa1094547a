"""The volumes of both members are rolled back, twice. That loses commits, but their versions must not go to
others, even if a switchover comes before the first commit. CONTROL=1 only restarts both.
"""
from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site
from rig import finish

site = Site(on_disks=(1, 2))
roll_backs = [member.disk.snapshot() for member in site.members]
given = [site.commit(site.first) for _ in range(5)]
for switches in (False, True):
    for member, roll_back in zip(site.members, roll_backs):
        member.kill()
        if not CONTROL:
            roll_back()
    for member in site.members:
        member.start()
    assert site.whole()
    if switches:
        site.hand_over(site.standbys()[0])
    given += [site.commit(site.primary()) for _ in range(5)]
finish(given == sorted(set(given)), f"the versions were {given}")
