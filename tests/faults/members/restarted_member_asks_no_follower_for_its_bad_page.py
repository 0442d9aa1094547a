"""A pair's survivor commits alone, and has one damaged page. A ship at sea holds a sound copy. A client sets
a key in that page, and the operator restarts the survivor, with `takeover --force` as the manual says. Then
the ship calls.

The member must mend itself from the fleet, and serve reads and commits again.

With CONTROL=1 the survivor is not restarted.
"""
import time

import rig
from survivor_rig import survivor_with_a_bad_page
from faults import CONTROL, read
from group_rig import takeover
from pair_rig import Site

site = Site()
m1, ship = site.first, site.follower("ship")
key = survivor_with_a_bad_page(site)
print("the write:", m1.call("SET", key, "again"))
time.sleep(1)
if not CONTROL:
    m1.stop()
    m1.start()
ship.start()
if not CONTROL:
    print("takeover:", takeover(m1, "--force"))

mended, sound = read(m1, key, 40), m1.call("READ", "box/00000")
made = rig.until(lambda: isinstance(site.send(m1), int), 5)
site.describe()
rig.finish(
    isinstance(mended, list) and made,
    f"with the ship calling, the damaged key reads {str(mended)[:30]}, a sound one {str(sound)[:30]},"
    " and commits are"
    f" {'made' if made else 'refused'}",
)
