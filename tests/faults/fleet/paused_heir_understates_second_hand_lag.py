"""A follower is paused, and reads old heartbeats when it resumes. Promoted, it shows a dead follower's lag
and last contact as far less than they are, though the manual calls them upper bounds.
"""
import json
import signal
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

primary = Node("primary").init().primary()
read(primary, "k")
version = put(primary, "k", 0)
heir, ship = (Node(name).follower(primary.addr) for name in ("heir", "ship"))
assert heir.reaches(version, 10) and ship.reaches(version, 10)
time.sleep(3)
if not CONTROL:
    heir.proc.send_signal(signal.SIGSTOP)
time.sleep(13)
ship.kill()
put(primary, "k", 1)
late_since = time.time()
time.sleep(35)
primary.kill()
heir.proc.send_signal(signal.SIGCONT)
time.sleep(1)
code, said = promote(heir, "--abandon")
assert code == 0, said
read(heir.primary(), "k", 20)
true_ms = int(1000 * (time.time() - late_since))
row = next(row for row in json.loads(heir.call("STATUS", "FLEET"))["fleet"] if row["name"] == "ship")
finish(
    min(row["lag_ms"], row["last_contact_ms"]) >= true_ms,
    f"dead and behind for {true_ms} ms; lag_ms {row['lag_ms']}, last_contact_ms {row['last_contact_ms']}, "
    f"second_hand {row['second_hand']}",
)
