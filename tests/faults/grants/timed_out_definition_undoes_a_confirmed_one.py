"""A pair's primary loses its standby just as a slice is widened, so `slice set` times out. The standby takes
over, and the operator sets the slice to its narrow ranges there, which is confirmed. That is the last word:
when the other member returns, the slice must stay narrow, and its ship must be sent nothing else.

CONTROL=1 gives the confirmed `slice set` one more range, so that it differs from what the new primary has.
"""
import time

from command_rig import value
from ship_rig import follow, issue, new_ship, set_slice
from faults import CONTROL
from group_rig import Pair, takeover
from rig import Err, finish

pair = Pair()
first, (second,) = pair.primary(), pair.standbys()
version = first.call("COMMIT", "PUT", "own/1", "cargo", "PUT", "payroll/1", "secret")
set_slice(first, "aurora", "own/")
ship = follow(new_ship("ship"), pair.addrs, issue(first, "aurora", "aurora"))
assert ship.reaches(version, 30)
ship.stop()

second.proc.send_signal(19)
reply = first.call("SLICE", "SET", "aurora", "PREFIX", "own/", "PREFIX", "payroll/", timeout=60)
assert isinstance(reply, Err), reply
print(reply)
first.kill()
second.kill()
second.start()
code, said = takeover(second, "--force")
assert code == 0, said

second.call("COMMIT", "PUT", "own/2", "cargo")
set_slice(second, "aurora", "own/", *["next/"] * CONTROL)
confirmed = second.call("SLICE", "GET", "aurora")
first.start()
assert pair.whole()
version = pair.primary().call("COMMIT", "PUT", "payroll/2", "secret")
assert ship.start().reaches(version, 30)
time.sleep(2)
now, read = pair.primary().call("SLICE", "GET", "aurora"), value(ship, "payroll/2")
finish(
    now == confirmed and isinstance(read, Err),
    f"the ship reads {str(read)[:20]} in payroll/; confirmed was {confirmed.decode()},"
    f" and the slice is {now.decode()}",
)
