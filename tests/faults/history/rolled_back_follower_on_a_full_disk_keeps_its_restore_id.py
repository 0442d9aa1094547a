"""A follower's volume is rolled back, and with no link it serves the older version. Another program then
fills its disk, and the link returns. It must have taken a new restore id, or stop serving that version.

CONTROL=1 leaves its disk with room.
"""
import faults

faults.own_mounts()

import time

from faults import CONTROL, Disk, Link, put, read
from pair_rig import fill
from rig import Node, finish, until

p = Node("p").init().primary()
link, disk = Link(p), Disk("volume", 100)
ship = Node("ship", disk.root).follower(link.addr)
assert ship.reaches(put(p, "slot/12", "free"), 30)
roll_back = disk.snapshot()
assert ship.reaches(put(p, "slot/12", "booked"), 30)
before = read(ship, "slot/12")
time.sleep(4)  # for its report to reach the primary

ship.kill()
roll_back()
link.cut = True
ship.start()
read(ship, "slot/12")
if not CONTROL:
    fill(disk)
link.cut = False


def is_honest():
    reply = ship.call("READ", "slot/12")
    return not isinstance(reply, list) or reply[0] >= before[0] or reply[1] != before[1]


right = until(is_honest, 20)
finish(right, f"it read {before}, and once in touch {read(ship, 'slot/12')}; it is {ship.status()['state']}")
