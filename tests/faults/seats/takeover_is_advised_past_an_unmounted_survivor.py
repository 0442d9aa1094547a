"""A pair's link fails, and the primary m1 takes over and acknowledges 200 commits. Its machine reboots with
the data volume not mounted, so it starts on an empty directory. Its state directory is intact, and the link
is back. The operator does what `tidemark status` advises on m2. Then the volume is mounted again.

No status may advise a takeover that passes over the only copy of a commit, and that copy must not be erased.

With CONTROL=1 the volume is mounted before the operator looks.
"""
import os
import shutil
import time

import rig
from faults import CONTROL
from group_rig import takeover
from pair_rig import Site
from seat_rig import book, finish_by_what_it_holds, mend_links


def mount():
    m1.stop()
    shutil.rmtree(m1.dir)
    os.rename(f"{m1.dir}.volume", m1.dir)
    m1.start()


site = Site()
m1, m2 = site.members
site.wiring.cut()
site.take_over(m1)
site.commit(m1, 200)
booked = book(m1, "first")
m1.stop()
os.rename(m1.dir, f"{m1.dir}.volume")
mend_links(site)
m1.start()
time.sleep(4)
site.describe()
if not CONTROL and "`tidemark takeover` on this member" in m2.status().get("state_reason", ""):
    code, _ = takeover(m2)
    again = book(m2, "second")
    if code == 0:
        site.whole()
        mount()
        time.sleep(6)
        site.describe()
        rig.finish(
            False,
            f"m2 advises a takeover, which exits 0; a slot that was booked at {booked} is booked again at"
            f" {again}; with the volume back, the members are {[m.status().get('state') for m in (m1, m2)]}",
        )
mount()
assert site.whole()
finish_by_what_it_holds(site.primary(), site, booked)
