"""A follower freezes during a pause of the primary. When the primary resumes, its newest report is 8 s old.

The primary should mark it `silent`, and not `in_step`. CONTROL=1 leaves the primary's pause out.
"""
import json
import signal
import time

from faults import CONTROL, put
from rig import Node, finish

primary = Node("primary").init().primary()
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "cargo", 0), 20)
time.sleep(3)
if not CONTROL:
    primary.proc.send_signal(signal.SIGSTOP)
time.sleep(1.1)
ship.proc.send_signal(signal.SIGSTOP)
frozen = time.time()
time.sleep(8)
primary.proc.send_signal(signal.SIGCONT)
wrong = []
while time.time() < frozen + 12:
    row = json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]
    if row["state"] == "in_step":
        wrong.append((round(time.time() - frozen, 1), row["last_contact_ms"], row["lag_ms"]))
    time.sleep(0.1)
finish(
    not wrong,
    (
        f"{len(wrong)} answers said in_step; as (seconds frozen, last_contact_ms, lag_ms):"
        f" {wrong[:1] + wrong[-1:]}"
    ),
)
