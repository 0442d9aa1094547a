"""Steps name renamed large values in place of sending them. A follower of 0.5.0 must read those.

CONTROL=1 has no follower of 0.5.0.
"""
import random
import time

import rig
from faults import CONTROL
from previous import PREVIOUS
from rig import Node, finish

value = random.Random(1).randbytes(100_000)
p = Node("p").init().primary()
relay = Node("relay").follower(p.addr)
last = p.call("COMMIT", "PUT", "doc/0", value)
assert relay.reaches(last, 30)
if not CONTROL:
    rig.BIN = PREVIOUS
ship = Node("ship").follower(p.addr, "--source", relay.addr)
assert ship.reaches(last, 30)
ship.stop()
for number in range(40):
    if number == 25:
        ship.start()
    last = p.call("COMMIT", "DEL", f"doc/{number}", "PUT", f"doc/{number + 1}", value)
    time.sleep(0.2)
exact = ship.reaches(last, 30) and ship.call("READ", "doc/40")[2] == [value]
refused = ship.status()["transfers_refused"]
finish(exact and refused == 0, f"exact: {exact}; transfers refused: {refused}")
