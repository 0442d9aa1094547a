"""A commit with an ID is resent after a clean promotion that kept it; and one that got CONFLICT is resent to
the same primary. Neither may change anything. CONTROL=1 only restarts the primary.
"""
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

p = Node("p").init().primary()
s = Node("s").follower(p.addr)
book = ["COMMIT", "ID", "b", "SINCE", 1, "IFABSENT", "slot", "PUT", "slot", "mine"]
put(p, "slot", "taken")
refused = p.call(*book)
p.call("DEL", "slot")
late = p.call(*book)
load = ["COMMIT", "ID", "a", "SINCE", 1, "PUT", "k", "loaded"]
assert isinstance(first := p.call(*load), int), first
assert s.reaches(put(p, "k", "delivered"), 20)
time.sleep(1), p.stop()
assert CONTROL or promote(s)[0] == 0
read(heir := p.start() if CONTROL else s.primary(), "k")
second = heir.call(*load)
assert second == first or str(second).startswith("UNKNOWN"), second
value = read(heir, "k")[2][0]
finish(
    value == b"delivered" and all(str(reply).startswith("CONFLICT") for reply in (refused, late)),
    (
        f"one ID got {refused[:8]}, then {str(late)[:8]}; another got {first}, then {str(second)[:16]}, and"
        f" its key is now {value}"
    ),
)
