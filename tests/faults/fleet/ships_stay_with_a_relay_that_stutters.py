"""A relay's link is nearly dead but for a moment in each second. It is never silent, so its ships stay."""
import threading
import time

from faults import CONTROL
from rig import finish
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet()
slow = max(fleet.relays, key=lambda relay: len(fleet.ships_of(relay)))
ships, over = [] if CONTROL else fleet.ships_of(slow), threading.Event()


def stutter():
    while not over.is_set():
        for share, seconds in ((0.05, 0.9), (2, 0.1)):
            slow.link.rate = RATE_OF_CHANGE * len(ships) * share
            time.sleep(seconds)
    slow.link.rate = 0


threading.Thread(target=stutter, daemon=True).start()
seconds = fleet.seconds_until_in_step_elsewhere(slow, ships)
over.set()
finish(
    seconds < 20 and fleet.has_one_root(), f"{len(ships)} ships were in step elsewhere after {seconds:.1f} s"
)
