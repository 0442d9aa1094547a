"""A primary with a long --seal-interval is stopped cleanly. Its connected follower, on a fast link, must be
handed the last version, so that a planned handover loses nothing. CONTROL=1 leaves the option out.
"""
import os
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

option = [] if CONTROL else ["--seal-interval", os.environ.get("INTERVAL", "10s")]
primary = Node("primary").init().primary(*option)
standby = Node("standby").follower(primary.addr)
assert standby.reaches(put(primary, "k", "first"), 40)
acknowledged = {f"cargo/{i:03}": put(primary, f"cargo/{i:03}", "booked") for i in range(100)}
time.sleep(0.5)
assert primary.stop() == 0
print(primary.tail(2))
code, said = promote(standby)
if code != 0:
    finish(False, f"the standby was not handed the last version: {said}")
assert isinstance(read(standby.primary(), "k"), list)
lost = [key for key in acknowledged if read(standby, key)[2] == [None]]
finish(not lost, f"promote exited with 0, and {len(lost)} of 100 acknowledged commits are abandoned")
