"""A pair's primary is lost while the standby mends its damage, with commits waiting behind that copy. The
standby must take over with every commit, and never blame its disk for the wait.
"""
import time

import rig
from faults import put, read
from group_rig import takeover
from mend_rig import Mend

mend = Mend()
primary, standby = mend.group.primary(), mend.member
mend.group.wiring.rates[standby] = 500_000  # so that the mend does not end first
put(primary, "position/last", "Rotterdam")
primary.kill()
time.sleep(5)  # the entries have then waited over 10 s, and the mend is not yet given up
reason = standby.status().get("state_reason", "")
code, said = takeover(standby)
reply = read(standby, "position/last", 60)
rig.finish(
    code == 0 and reply[2] == [b"Rotterdam"] and reason != "" and "does not answer" not in reason,
    f"the standby said '{reason}'; takeover exits {code}: {said}; the last commit reads {reply}",
)
