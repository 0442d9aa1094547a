"""A pair's primary loses its standby just as a slice is widened, so `slice set` times out. The standby takes
over, and shows the narrow slice, so the operator does nothing. As with a commit, what was not there after the
takeover must not appear when the other member returns.

CONTROL=1 sends no second `slice set`.
"""
import os
import signal
import time

from faults import CONTROL
from group_rig import Pair, takeover
from rig import Err, finish
from ship_rig import set_slice

pair = Pair()
first, (second,) = pair.primary(), pair.standbys()
set_slice(first, "aurora", "own/")
narrow = first.call("SLICE", "GET", "aurora")
second.proc.send_signal(signal.SIGSTOP)
os.waitpid(second.proc.pid, os.WUNTRACED)  # until then, its threads could still sync the entry
assert CONTROL or isinstance(first.call("SLICE", "SET", "aurora", "PREFIX", "payroll/", timeout=60), Err)
first.kill(), second.kill()
code, said = takeover(second.start(), "--force")
assert code == 0, said
assert second.call("SLICE", "GET", "aurora") == narrow
first.start()
assert pair.whole()
time.sleep(3)
now = [member.call("SLICE", "GET", "aurora") for member in pair.members]
finish(now == [narrow, narrow], f"the members have {now}")
