"""A ship is at sea while the list of followers fills up and drops some that the ship knows. An operator
forgets a few, the ship returns, and a new follower joins. The ship must go on following.

CONTROL=1 keeps the ship connected throughout.
"""
import time

from faults import CONTROL, put
from rig import Node, finish, until
from wire import call_as_relay, report, reports, send


def list_followers(first, last):
    for start in range(first, last, 1000):
        rows = [report(each, b"gone-%d" % each, b"join") for each in range(start, start + 1000)]
        send(link, reports(rows))
    time.sleep(3)


primary, ship = Node("primary").init().primary(), Node("ship")
assert ship.follower(primary.addr).reaches(put(primary, "k", 1), 20)
link = call_as_relay(primary, "relay")
list_followers(2, 1002)
if not CONTROL:
    ship.stop()
list_followers(1002, 17_002)
link.close()
for gone in (17_000, 17_001, 2**64 - 2):
    assert until(lambda: primary.call("FORGET", "FOLLOWER", f"{gone:016x}") == b"OK", 30, 1)
if not CONTROL:
    ship.start()
assert ship.reaches(put(primary, "k", 2), 20)
time.sleep(3)
assert Node("new").follower(primary.addr).reaches(put(primary, "k", 3), 20)
time.sleep(15)
reached = ship.reaches(put(primary, "k", 4), 10)
lost = open(ship.log).read().count("too long")
print(ship.tail(5))
finish(reached and not lost, f"the ship follows: {reached}, and dropped its link {lost} times")
