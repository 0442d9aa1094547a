"""Every relay's link is slow. Ships must not go from one to the next for ever, nor all to the primary."""
import time

from faults import CONTROL
from rig import finish
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet()
before = fleet.moves()
for relay in fleet.relays:
    relay.link.rate = 0 if CONTROL else RATE_OF_CHANGE // 5
time.sleep(45)
moves = [after - earlier for earlier, after in zip(before, fleet.moves())]
fed = fleet.primary.status()["direct_followers"]
for relay in fleet.relays:
    relay.link.rate = 0
finish(
    max(moves) <= 3 and fed < 9 and fleet.has_one_root(),
    f"the ships moved {moves} times in 45 s, and the primary fed {fed} of 9",
)
