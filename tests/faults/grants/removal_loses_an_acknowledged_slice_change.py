"""Three members. m3's connections stall for a moment and are then reset. Meanwhile a `slice set` takes
payroll/ out of a ship's slice, and is acknowledged, since m1 and m2 have saved it. The operator takes m2 out
with `group remove`, and stops it. Then m1 is lost, and m3, which is one of a pair by now, is told to take
over.

`slice set` is as durable as a commit, and a commit that was made at the same moment survives. So the narrow
slice must be in force, and the ship be sent nothing of payroll/.

With CONTROL=1 m1 is lost 5 s later.
"""
import time

import rig
from command_rig import at
from seat_rig import define_slice, mend_links, new_ship
from faults import CONTROL, put
from group_rig import command
from pair_rig import Site

site = Site(size=3)
m1, m2, m3 = site.members
define_slice(m1, "voyage/", "payroll/")
ship = new_ship(site, m1)
time.sleep(3)

site.wiring.cut(m3)
define_slice(m1, "voyage/")
site.commit(m1)
mend_links(site)
assert rig.until(lambda: command("group", "remove", "m2", "--address", at(m1))[0] == 0, 30)
time.sleep(5 * CONTROL)
m1.kill()
m2.stop()

site.take_over(m3)
ship.start().reaches(put(m3, "payroll/captain", "secret"), 20)
now, seen = m3.call("SLICE", "GET", "aurora"), ship.call("READ", "payroll/captain")
rig.finish(
    "payroll" not in str(now) and not isinstance(seen, list),
    f"the slice in force {'has' if 'payroll' in str(now) else 'lacks'} the range that was taken out,"
    " and the ship"
    f" answers a read there with {str(seen)[:70]}",
)
