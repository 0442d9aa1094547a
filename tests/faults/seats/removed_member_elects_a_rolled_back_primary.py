"""A pair's primary m1 has an ordinary snapshot, taken while the pair was whole. The standby is then changed
as the manual says: add m3, `group remove m2`, stop it. The new pair acknowledges 200 commits, each on both
members.

Later m1 fails, and its volume is rolled back. While it is down m2's machine boots, and starts its member
again. m1 starts with its present options, whose --members lists m3 and not m2. m3 runs throughout, and has
every commit.

The rollback of one of a pair may cost no commit, and a member that was removed may make no quorum.

m1 reaches m3 only after 3 s. With RACE=1 no link is cut, and the outcome is a matter of who polls first. With
CONTROL=1 m2 stays down.
"""
import faults

faults.own_mounts()

import os
import time

from command_rig import at
from group_rig import command
from pair_rig import Site
from seat_rig import book, finish_by_what_it_holds

site = Site(on_disks=[1])
m1, m2 = site.members
roll_back = m1.disk.snapshot()
m3 = site.enlist(site.node("m3"))
assert site.whole()
code, said = command("group", "remove", m2.name, "--address", at(m1))
assert code == 0, said
m2.stop()
site.members.remove(m2)
assert site.whole()
site.commit(m1, 200)
assert isinstance(booked := book(m1, "first"), int) and m3.reaches(booked, 30)

m1.kill()
roll_back()
if not faults.CONTROL:
    m2.start()
time.sleep(3)
if not os.environ.get("RACE"):
    site.wiring.cut(m1, m3)
site.enlist(m1)
time.sleep(3)
site.wiring.heal()

site.primary(20, among=[m1, m2, m3])
time.sleep(5)
site.members.append(m2)
site.describe()
if not (primary := site.primary(5)):
    site.take_over(primary := m3)
site.goes_on(primary)
finish_by_what_it_holds(primary, site, booked)
