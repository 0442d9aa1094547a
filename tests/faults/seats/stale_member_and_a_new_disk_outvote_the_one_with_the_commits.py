"""Three members without etcd. m3 is away, m2 goes down, and m3 returns: `takeover` on m1, as the manual's
table says. m3 is confirmed and m2 is marked away. The group has its majority again, and acknowledges 200
commits, each on two disks.

Later m1's disk is lost. The operator starts m2 again, and replaces m1 as the manual says, on an empty
directory. Nobody runs a second takeover, and only one member of three was ever emptied. m3 runs throughout,
answers m2, and has every commit. So whichever member leads must have them all. The group may also wait.

The new m1 reaches m3 only after 3 s. With RACE=1 no link is cut, and the outcome is a matter of who polls
first. With CONTROL=1 m2 is back before m1's disk is lost.
"""
import os
import time

import rig
from seat_rig import book, finish_by_what_it_holds, seat_becomes
from faults import CONTROL
from pair_rig import Site, wipe

site = Site(size=3, spoiled=True)
m1, m2, m3 = site.members
m3.kill()
seat_becomes(m1, m3, "away")
site.commit(m1)
m2.kill()
m3.start()
time.sleep(2)
if not site.take_over(m1, may_refuse=True):
    site.take_over(m1, "--force")
seat_becomes(m1, m3, "confirmed")
seat_becomes(m1, m2, "away")
site.commit(m1, 200)
assert isinstance(booked := book(m1, "first"), int) and m3.reaches(booked, 30)

if CONTROL:
    site.mend()
m1.kill()
wipe(m1)
if not CONTROL:
    m2.start()
time.sleep(3)
site.describe()
if not os.environ.get("RACE"):
    site.wiring.cut(m1, m3)
m1.start()
time.sleep(3)
site.wiring.heal()

site.primary(20)
time.sleep(5)
site.describe()
if not (primary := site.primary(5)):
    rig.finish(True, "the group waits")
finish_by_what_it_holds(primary, site, booked)
