"""The relays are of the last release, and one's link carries a tenth of the rate of change."""
from faults import CONTROL
from previous import PREVIOUS
from rig import finish
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet(old_relays=[PREVIOUS])
slow = max(fleet.relays, key=lambda relay: len(fleet.ships_of(relay)))
ships = [] if CONTROL else fleet.ships_of(slow)
slow.link.rate = RATE_OF_CHANGE * len(ships) // 10
seconds = fleet.seconds_until_in_step_elsewhere(slow, ships)
slow.link.rate = 0
finish(
    seconds < 20 and fleet.has_one_root(), f"{len(ships)} ships were in step elsewhere after {seconds:.1f} s"
)
