"""A ship's relay has a monthly budget of 100 MB, and feeds a second computer on board, which needs no limits.
A client there asks for INFO up to 50 times a second. The primary is idle. The checks of `in_step` must not
double what the ship's link takes. CONTROL=1 asks the relay instead.
"""
# Takes minutes
import time

from faults import CONTROL, put
from rig import Client, Node, finish, until
from scale_rig import ship

primary = Node("primary").init().primary()
relay = Node("relay").follower(primary.addr, "--monthly-budget", "100MB")
cabin = ship("cabin", relay.addr)
assert cabin.reaches(put(primary, "k", 1), 30) and until(lambda: cabin.status()["state"] == "in_step", 30)
time.sleep(3)


def spent(polls):
    client, before, began = (
        Client((relay if CONTROL else cabin).port),
        relay.status()["month_bytes"],
        time.time(),
    )
    for n in range(polls):
        client("INFO")
        time.sleep(max(0, began + n / 50 - time.time()))
    time.sleep(max(0, began + 10 - time.time()))
    return (relay.status()["month_bytes"] - before) / (time.time() - began)


idle, polled = spent(0), spent(500)
finish(polled < 2 * idle, f"the link takes {idle:.0f} bytes a second, and {polled:.0f} with the polls")
