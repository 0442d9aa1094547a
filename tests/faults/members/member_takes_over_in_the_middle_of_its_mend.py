"""A pair's primary is lost while the standby mends its damage, with commits waiting behind that copy. The
standby must take over with every commit, and never blame its disk for the wait.
"""
import time

import rig
from faults import put
from group_rig import takeover
from mend_rig import Mend

mend = Mend()
primary, standby = mend.group.primary(), mend.member
put(primary, "position/last", "Rotterdam")
primary.kill()
time.sleep(12)
reason = standby.status().get("state_reason")
code, said = takeover(standby)
reply = standby.call("GET", "position/last")
rig.finish(
    code == 0 and reply == b"Rotterdam" and "does not answer" not in reason,
    f"the standby said '{reason}'; takeover exits {code}: {said}; the last commit reads {reply}",
)
