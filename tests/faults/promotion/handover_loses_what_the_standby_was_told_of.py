"""A planned handover, by the manual, to a standby on a slow link. The primary stops cleanly and tells it its
last version, but cannot hand that over in 5 s. `promote` without --force must then refuse, or lose nothing.
CONTROL=1 lets the standby catch up before the stop.
"""
import os
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
standby = Node("standby").follower(primary.addr, "--max-rate", "200kB")
assert standby.reaches(put(primary, "k", "v"), 20)
time.sleep(2)
acknowledged = {f"cargo/{i:03}": put(primary, f"cargo/{i:03}", os.urandom(10_000)) for i in range(300)}
if CONTROL:
    assert standby.reaches(max(acknowledged.values()), 40)
assert primary.stop() == 0
code, said = promote(standby)
print(said)
if code != 0:
    finish(code == 6 and not CONTROL, f"promote exited with {code}")
assert isinstance(read(standby.primary(), "k"), list)
lost = [key for key in acknowledged if read(standby, key)[2] == [None]]
finish(not lost, f"promote exited with 0, and {len(lost)} of 300 acknowledged commits are abandoned")
