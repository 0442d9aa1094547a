"""A pair's volumes are snapshotted, and the pair then grows to five members, without etcd. After 200 commits
the first two volumes are rolled back. Their members start with their present options, whose --members lists
all five. Their link to the other three comes up 5 s later.

Two of five are a minority, and the other three run and have every commit. So none may be lost.

With CONTROL=1 the snapshots are taken when all five have joined.
"""
import faults

faults.own_mounts()

import time

from seat_rig import book, finish_by_what_it_holds
from pair_rig import Site

site = Site(on_disks=[1, 2])
pair = m1, m2 = list(site.members)
roll_backs = [member.disk.snapshot() for member in pair]
for name in ("m3", "m4", "m5"):
    site.enlist(site.node(name))
    assert site.whole()
if faults.CONTROL:
    roll_backs = [member.disk.snapshot() for member in pair]
site.commit(m1, 200)
assert isinstance(booked := book(m1, "first"), int)

for member in pair:
    member.kill()
for roll_back in roll_backs:
    roll_back()
for member in pair:
    for other in site.members[2:]:
        site.wiring.cut(member, other)
    site.enlist(member)
time.sleep(5)
site.wiring.heal()
site.primary(20)
time.sleep(5)
site.describe()
if not (primary := site.primary(5)):
    site.take_over(primary := site.members[2])
finish_by_what_it_holds(primary, site, booked)
