"""A follower's first words take 4 s on the link, and it freezes meanwhile. The primary should not list it as
heard from just now. CONTROL=1 leaves the delay out.
"""
import json
import signal
import time

from faults import CONTROL, Link, read
from rig import Node, finish, until

primary = Node("primary").init().primary()
read(primary, "k")
link = Link(primary)
link.delay = 0 if CONTROL else 4
ship = Node("ship").follower(link.addr)
time.sleep(5)
ship.proc.send_signal(signal.SIGSTOP)
frozen = time.time()
assert until(lambda: json.loads(primary.call("STATUS", "FLEET"))["fleet"], 8)
true_ms = int(1000 * (time.time() - frozen))
row = json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]
said_ms = row["last_contact_ms"]
finish(said_ms >= true_ms, f"frozen for {true_ms} ms; last_contact_ms {said_ms}")
