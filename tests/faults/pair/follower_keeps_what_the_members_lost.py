"""The members lose commits in each way that the manual allows: volumes go back to a snapshot, and nothing
that answers knows better. A depot that was away has those commits. It must keep them, and its call must fence
the primary. CONTROL=1 only restarts the members, which must lose nothing.
"""
from faults import CONTROL, own_mounts

own_mounts()
from clone_rig import take_clone
from group_rig import takeover
from pair_rig import Ledger, Site, must
from rig import finish, until


def old_primary_meets_the_survivors_old_disk(site, go_back):
    site.first.kill()
    site.take_over(site.standby)
    go_back()
    site.first.start()


def force_trusts_an_old_disk(site, go_back):
    go_back()
    assert takeover(site.standby, "--force")[0] == 0


def two_of_three_go_back(site, go_back):
    site.last.kill()
    go_back()
    site.last.start()


def go_back():
    assert depot.reaches(site.commit(site.primary(), 20), 30)
    for node in depot, *site.members:
        node.kill()
    for name, boot in boots.items():
        boot(not CONTROL, name)


for story, size, numbers in [
    (old_primary_meets_the_survivors_old_disk, 2, [2]),
    (force_trusts_an_old_disk, 2, [2]),
    (two_of_three_go_back, 3, [1, 2]),
]:
    site, boots = Site(size, on_disks=numbers), {}
    depot = site.follower("depot")
    for member in filter(lambda member: member.disk, site.members):
        boots[member.name] = take_clone(member)
        site.mend()
    if site.primary() is not site.first:
        site.hand_over(site.first)
    story(site, go_back)
    if CONTROL:
        site.close()
        continue
    Ledger().goes_on(site.primary(30))
    depot.start()
    fenced = until(lambda: any(member.status().get("state") == "fenced" for member in site.members), 30)
    must(fenced, f"{story.__name__}: nobody is fenced, and the depot is {depot.status()['state']}")
    must(not any(Ledger().offer(member, 1) for member in site.members), f"{story.__name__}: commits go on")
    site.is_held_by(depot)
    for node in depot, *site.members:
        node.kill()
finish(True, "the depot kept every commit")
