"""Every relay's link is slow for a while, so ships come to the primary. That fills its own link, and then no
relay is in step to take them back. The fleet must recover once the relays' links have.
"""
# Takes minutes
import time

from faults import CONTROL
from rig import finish, until
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet(primary_rate=5 * RATE_OF_CHANGE)
for relay in fleet.relays:
    relay.link.rate = 0 if CONTROL else RATE_OF_CHANGE // 5
assert CONTROL or until(lambda: fleet.primary.status()["direct_followers"] > 5, 40)
time.sleep(5)
for relay in fleet.relays:
    relay.link.rate = 0
began, nodes = time.time(), fleet.relays + fleet.ships
recovered = until(lambda: all(node.status()["state"] == "in_step" for node in nodes), 150, 0.5)
seconds, fed = time.time() - began, fleet.primary.status()["direct_followers"]
finish(
    recovered and fleet.has_one_root(),
    f"{'all' if recovered else 'not all'} were in step after {seconds:.0f} s, and the primary fed {fed}",
)
