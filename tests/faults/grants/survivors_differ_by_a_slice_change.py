"""Five members. m5 has just gone down when a `slice set` takes payroll/ out of a ship's slice. Then m1, m2
and m3 are lost for good. The operator follows "A majority is gone": starts the survivors, reads `Last synced
here` on each, restores one with the highest term and entry, and empties the other. If they tie, either will
do, and this takes m5.

Only what the lost members alone held may be lost, and `slice set` is as durable as a commit. m4 had saved the
change. So the ship must be sent nothing of payroll/. A primary that feeds nobody until `token confirm` is
right too.

With CONTROL=1 m5 goes down after the change.
"""
import re
import time

import rig
from seat_rig import define_slice, new_ship
from faults import CONTROL, put
from group_rig import command
from pair_rig import Site, wipe


def last_synced(node):
    line = re.search(r"Last synced here.*", command("status", f"127.0.0.1:{node.port}")[1])[0]
    print(node.name, line)
    return [int(re.search(word + r" ([\d,]+)", line)[1].replace(",", "")) for word in ("term", "entry")]


site = Site(size=5)
m1, m2, m3, m4, m5 = site.members
define_slice(m1, "voyage/", "payroll/")
ship = new_ship(site, m1)
time.sleep(3)

if not CONTROL:
    m5.kill()
define_slice(m1, "voyage/")
time.sleep(2)
for member in site.members:
    member.kill()

m4.start(), m5.start()
time.sleep(5)
chosen = max((m5, m4), key=last_synced)
m4.stop(), m5.stop()
code, said = chosen.tool("restore", "--force")
print(f"restore on {chosen.name} exits {code}: {said}")
assert code == 0
for member in site.members:
    if member is not chosen:
        wipe(member)
    member.start()
assert site.whole()

ship.start().reaches(put(chosen, "payroll/captain", "secret"), 15)
now, seen = chosen.call("SLICE", "GET", "aurora"), ship.call("READ", "payroll/captain")
rig.finish(
    not isinstance(seen, list),
    f"the slice in force {'has' if 'payroll' in str(now) else 'lacks'} the range that was taken out,"
    " and the ship"
    f" answers a read there with {str(seen)[:70]}",
)
