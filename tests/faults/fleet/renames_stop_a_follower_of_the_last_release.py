"""Steps name renamed large values in a way that 0.3.0 cannot read. Its followers must never be sent those.

CONTROL=1 has no follower of 0.3.0.
"""
import os
import random
import time

import rig
from faults import CONTROL
from rig import Node, finish

value = random.Random(1).randbytes(100_000)
p = Node("p").init().primary()
relay = Node("relay").follower(p.addr)
last = p.call("COMMIT", "PUT", "doc/0", value)
assert relay.reaches(last, 30)
if not CONTROL:
    rig.BIN = os.environ["TIDEMARK_0_3"]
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
