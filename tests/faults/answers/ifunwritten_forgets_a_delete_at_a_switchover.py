"""A standby of three is paused while one key is deleted, the only delete that the database ever sees, and
other keys are put. It returns and catches up, and the operator switches over to it. No process restarts.

A client that had read the key before the delete then commits with IFUNWRITTEN. That commit must not be made:
the manual ends the memory of deletes only after some thousands, or at a restart. CONTROL=1 pauses nothing.
"""
import os
import signal
import time

from faults import CONTROL, put
from group_rig import Pair, command
from rig import finish

group = Pair(3)
first = group.primary()
standby = group.standbys()[0]
seen = put(first, "booking/7", "open")
assert standby.reaches(seen, 20)
if not CONTROL:
    standby.proc.send_signal(signal.SIGSTOP)
    time.sleep(7)
for number in range(700):
    put(first, f"scan/{number % 4}", os.urandom(500_000))
    if number == 100:
        deleted = first.call("COMMIT", "DEL", "booking/7")
        assert isinstance(deleted, int), deleted
standby.proc.send_signal(signal.SIGCONT)
stale = ("COMMIT", "IFUNWRITTEN", "booking/7", seen, "PUT", "booking/7", "amended")
assert group.whole(60) and str(first.call(*stale)).startswith("CONFLICT")
code, said = command("switchover", f"127.0.0.1:{first.port}", "--to", standby.name)
assert code == 0 and group.primary() is standby, said
reply = standby.call(*stale)
finish(
    not isinstance(reply, int),
    f"read at {seen}, deleted at {deleted}; after the switchover IFUNWRITTEN gets {reply}",
)
