"""A link stalls, and the follower behind it freezes. When the link comes back, the primary takes the old
reports for new ones, and lists that follower as `in_step` with a lag near zero.
"""
import json
import signal
import time

from faults import CONTROL, Link, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
read(primary, "k")
link = Link(primary)
ship = Node("ship").follower(link.addr)
assert ship.reaches(put(primary, "k", 0), 10)
time.sleep(3)
link.cut = not CONTROL
time.sleep(1.1)
ship.proc.send_signal(signal.SIGSTOP)
put(primary, "k", 1)
since = time.time()
time.sleep(12)
link.cut = False
wrong = []
while (late := time.time() - since) < 15:
    row = json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]
    if row["state"] == "in_step":
        wrong.append(f"lag_ms {row['lag_ms']} and last_contact_ms {row['last_contact_ms']} at {late:.1f} s")
    time.sleep(0.1)
finish(not wrong, f"{len(wrong)} answers of in_step" + "".join(f", first {each}" for each in wrong[:1]))
