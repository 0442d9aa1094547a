"""A relay is frozen for 15 s, and loses its link meanwhile. The follower below it restarts in that time.

`lag_ms` is an upper bound, and without a proof it is the age of the version by wall clocks, which are all
right here.
CONTROL=1 leaves the relay's pause out.
"""
import signal
import time

from faults import CONTROL, Link, put
from rig import Node, finish

primary = Node("primary").init().primary()
link = Link(primary)
relay = Node("relay").follower(link.addr)
ship = Node("ship").follower(link.addr, "--source", relay.addr)
assert ship.reaches(put(primary, "cargo", 0), 20)
time.sleep(2)
assert ship.reaches(put(primary, "cargo", 1), 20)
time.sleep(0.3)
if not CONTROL:
    relay.proc.send_signal(signal.SIGSTOP)
time.sleep(0.6)
link.cut = True
time.sleep(0.1)
put(primary, "cargo", 2)
outdated = time.time()
ship.stop()
ship.start()
time.sleep(14)
relay.proc.send_signal(signal.SIGCONT)
worst = (-1e9,)
for _ in range(50):
    true, s = (time.time() - outdated) * 1000, ship.status()
    worst = max(worst, (true - s["lag_ms"], true, s["lag_ms"], s["state"]))
    time.sleep(0.1)
finish(
    worst[0] < 300,
    (
        f"at worst it said {worst[3]} with lag_ms {worst[2]}, while {worst[1]:.0f} ms behind; at the end"
        f" {s['lag_ms']} for {true:.0f}"
    ),
)
