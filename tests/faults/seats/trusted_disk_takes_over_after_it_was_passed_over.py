"""A pair runs with --trust-disk. The primary crashes, the standby takes over and acknowledges 200 commits,
and later goes down too. The old primary is started first. No disk is cloned, emptied or rolled back, which is
all that the option is said to risk.

A pair's member that restarted without the other cannot tell whether that one went on alone. So a plain
`takeover` must exit with 6, and when the other is back the pair must have every commit.

With CONTROL=1 there is no --trust-disk.
"""
import time

from seat_rig import book, finish_by_what_it_holds
from faults import CONTROL
from group_rig import takeover
from pair_rig import Site

site = Site(options=() if CONTROL else ("--trust-disk",))
m1, m2 = site.members
m1.kill()
site.take_over(m2)
site.commit(m2, 200)
assert isinstance(booked := book(m2, "first"), int)
m2.kill()

m1.start()
time.sleep(3)
site.describe()
code, said = takeover(m1)
print(f"takeover on m1 exits {code}: {said}")
if code == 6:
    site.finish()
finish_by_what_it_holds(m1, site, booked)
