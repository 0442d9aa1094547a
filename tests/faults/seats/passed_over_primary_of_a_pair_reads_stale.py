"""A pair's link fails, the standby takes over, and a commit is acknowledged. A later read of a node that
presents itself as the primary must see it, or be refused. So GET, which has no version and which a standby
refuses, must not give the old value there.
CONTROL=1 has three members.
"""
import time

from command_rig import commit
from faults import CONTROL
from group_rig import Pair, takeover
from rig import finish, until

group = Pair(3 if CONTROL else 2, round_trip=0)
old, new = group.members[:2]
version = commit(old, "PUT", "slot", "free")
assert all(member.reaches(version, 30) for member in group.members)
group.wiring.cut(old)
time.sleep(2)
assert until(lambda: takeover(new)[0] == 0, 30, 1)
commit(new, "PUT", "slot", "booked")
time.sleep(10)
reply = old.call("GET", "slot", timeout=15)
finish(
    reply != b"free",
    f"10 s after the commit, GET gives {reply} on a node whose role is {old.status()['role']}",
)
