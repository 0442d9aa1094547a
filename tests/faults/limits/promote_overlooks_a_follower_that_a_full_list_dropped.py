"""A relay reports a ship, and then 17,000 followers that the standby seems to replace, so the full list drops
the ship. `promote` must refuse until an operator has forgotten what was dropped. CONTROL=1 reports 4,000.
"""
import time

from faults import CONTROL, promote, put
from rig import Node, finish, until
from wire import call_as_relay, number, report, send

primary, standby = Node("primary").init().primary(), Node("standby")
assert standby.follower(primary.addr).reaches(put(primary, "k", 1), 20)
link = call_as_relay(primary, "relay")
send(link, b"\7\1" + report(2, b"aurora", b"join"))
for first in range(3, 4000 if CONTROL else 17_000, 1000):
    rows = [report(each, b"standby", b"join", standby.addr.encode()) for each in range(first, first + 1000)]
    send(link, b"\7" + number(len(rows)) + b"".join(rows))
time.sleep(3)
link.close()
assert until(lambda: primary.call("FORGET", "FOLLOWER", f"{1:016x}") == b"OK", 30, 1)
time.sleep(15)
primary.kill()
time.sleep(3)
refused, why = promote(standby)
if not refused:
    finish(False, f"promote passed without word of the ship: {why}")
missed = "aurora" if CONTROL else "fffffffffffffffe"
assert missed in why, why

primary.start()
assert standby.start().reaches(put(primary, "k", 2), 30)
assert until(lambda: primary.call("FORGET", "FOLLOWER", missed) == b"OK", 30, 1)
time.sleep(5)
primary.kill()
time.sleep(3)
code, text = promote(standby)
finish(code == 0, f"first: {why}; once that was forgotten: {text}")
