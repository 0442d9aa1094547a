"""A relay is current, but its link carries a tenth of the rate of change. Its ships never leave."""
import time

from faults import CONTROL
from rig import finish
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet()
slow = max(fleet.relays, key=lambda relay: len(fleet.ships_of(relay)))
ships = [] if CONTROL else fleet.ships_of(slow)
slow.link.rate = RATE_OF_CHANGE * len(ships) // 10
seconds = fleet.seconds_until_in_step_elsewhere(slow, ships)
current, moves = slow.status()["state"] == "in_step", fleet.moves()
time.sleep(10)
settled = fleet.moves() == moves
slow.link.rate = 0
finish(
    seconds < 20 and current and settled and fleet.has_one_root(),
    f"{len(ships)} ships were in step elsewhere after {seconds:.1f} s; moves {moves}, then {fleet.moves()}",
)
