"""A slice is given a large range by mistake, and its ship begins to fetch that over a thin link. The link
drops. The operator takes the range away again, and `slice set` succeeds. When the ship connects later, it
must not be sent the rest of the withdrawn range.

CONTROL=1 has the link down from before the mistake. STAY=1 leaves the link up throughout.
"""
import os
import threading
import time

from ship_rig import follow, issue, new_ship, set_slice
from thin_link import ThinLink
from faults import CONTROL
from rig import Client, Node, finish, until

STAY = bool(os.environ.get("STAY"))
LAST = os.urandom(200)
p = Node("p").init().primary()
for batch in range(60):
    p.call("COMMIT", *[w for i in range(400) for w in ("PUT", f"payroll/{batch:02}{i:03}", os.urandom(500))])
version = p.call("COMMIT", "PUT", "own/1", "cargo", "PUT", "payroll/last", LAST)
set_slice(p, "aurora", "own/")
link = ThinLink(p, 500_000)
ship = follow(new_ship("ship"), link.addr, issue(p, "aurora", "aurora"))
assert ship.reaches(version, 30)


def cut():
    link.down = True
    link.drop()


if CONTROL:
    cut()
p.call("COMMIT", "PUT", "own/2", "cargo")
set_slice(p, "aurora", "own/", "payroll/")
if not CONTROL:
    assert until(lambda: link.carried > 1_500_000, 30, 0.005)
    if not STAY:
        cut()
set_slice(p, "aurora", "own/")
version = p.call("COMMIT", "PUT", "own/3", "cargo")
time.sleep(0 if STAY else 5)

served = []


def read():
    client = Client(ship.port)
    while not served:
        reply = client("READ", "payroll/last")
        if isinstance(reply, list) and reply[2] == [LAST]:
            served.append(reply[0])


threading.Thread(target=read, daemon=True).start()
before, began = link.carried, time.time()
link.down = False
assert ship.reaches(version, 100)
sent = link.carried - before
finish(
    sent < 4_000_000 and not served,
    f"after the withdrawal the ship was sent {sent} bytes in {time.time() - began:.0f} s for a slice of 3"
    " short keys, "
    f"and {'served' if served else 'did not serve'} the withdrawn range's last key",
)
