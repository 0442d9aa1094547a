"""With --sync-followers 1, a booking with an ID and no SINCE meets a conflict while the follower is cut off.
The primary dies and the follower is promoted. A CONFLICT that was answered must be that ID's answer for good.
CONTROL=1 cuts no link.
"""
import time

from faults import CONTROL, Link, promote, put, read
from rig import Node, finish

p = Node("p").init().primary("--sync-followers", 1)
link = Link(p)
heir = Node("heir").follower(link.addr, "--source", link.addr)
assert heir.reaches(put(p, "slot", "taken"), 20)
time.sleep(1)
link.cut = not CONTROL
booking = ["COMMIT", "ID", "booking-1", "IFABSENT", "slot", "PUT", "slot", "mine"]
first = p.call(*booking, timeout=5)
time.sleep(1)
p.kill()
promoted = promote(heir)
assert promoted[0] == 0, promoted
read(heir.primary(), "slot")
heir.call("COMMIT", "DEL", "slot")
second = heir.call(*booking)
finish(
    not first.startswith("CONFLICT") or str(second).startswith("CONFLICT"),
    f"the ID got {first[:8]}, then {str(second)[:16]}; the slot is {read(heir, 'slot')[2]}",
)
