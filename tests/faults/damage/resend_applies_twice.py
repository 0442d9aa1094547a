"""A commit with an ID is resent after a clean promotion that kept it; and one that got CONFLICT is resent to
the same primary. Neither may change anything. CONTROL=1 adds SINCE.
"""
import time

from faults import CONTROL, promote, put, read
from rig import Err, Node, finish

p = Node("p").init().primary()
s = Node("s").follower(p.addr)
since = ["SINCE", 1] if CONTROL else []
book = ["COMMIT", "ID", "b", *since, "IFABSENT", "slot", "PUT", "slot", "mine"]
put(p, "slot", "taken")
refused = p.call(*book)
p.call("DEL", "slot")
late = p.call(*book)
load = ["COMMIT", "ID", "a", *since, "PUT", "k", "loaded"]
first = p.call(*load)
assert s.reaches(put(p, "k", "delivered"), 20)
time.sleep(1), p.stop()
assert promote(s)[0] == 0
second = s.primary().call(*load)
value = read(s, "k")[2][0]
finish(
    value == b"delivered" and isinstance(late, Err),
    (
        f"one ID got {refused[:8]}, then {str(late)[:8]}; another got {first}, then {str(second)[:16]}, and"
        f" its key is now {value}"
    ),
)
