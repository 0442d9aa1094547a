"""Both members lose power, and a follower is promoted. They come back where it can reach them, and must take
no commit. Once fenced they lose power again, and come back out of its reach. CONTROL=1 only kills them then.
"""
from faults import CONTROL, own_mounts, promote

own_mounts()
import time

from pair_rig import Site, must
from rig import finish, until


def takes_nothing():
    for member in site.members:
        member.start(wait=0)
    end = time.time() + 8
    while time.time() < end:
        must(not any(site.offer(member, 0.2) for member in site.members), "a replaced pair took a commit")


site = Site(on_disks=[1, 2])
heir = site.follower("heir")
time.sleep(3)
for member in site.members:
    member.disk.power_loss(member)
time.sleep(2)
code, said = promote(heir)
assert code == 0, said
site.goes_on(heir.primary())
takes_nothing()
assert until(lambda: all(member.status().get("state") == "fenced" for member in site.members), 60)
heir.kill()
for member in site.members:
    member.kill() if CONTROL else member.disk.power_loss(member)
takes_nothing()
finish(True, "the replaced pair took no commit")
