"""A ship's link has 9.6 kbit/s and a round trip of 600 ms, and is reset every 7 s. A client pipelines 1,000
commits with IDs, which overwrite ten keys. They must be acknowledged, and reach the ship, within 40 s.
CONTROL=1 resets nothing.
"""
import threading
import time

from harness.wiring import Wiring
from faults import CONTROL
from pair_rig import Site, follow
from pair_stories import Burst
from rig import finish


def drop():
    while not CONTROL:
        satellite.reset()
        time.sleep(7)


site, satellite = Site(), Wiring(0.6)
ship = site.node("ship")
satellite.rates = dict.fromkeys([site.first, ship], 1200)
satellite.options_for(site.first, site.first.addr)
follow(
    ship,
    site.first,
    relays=False,
    options=("--source", site.first.addr, *satellite.options_for(ship, ship.addr)),
)
assert ship.reaches(site.commit(site.first), 60)
threading.Thread(target=drop, daemon=True).start()
end = time.time() + 40
last = Burst(site.first, 1000, keys=10).versions[-1]
finish(ship.reaches(last, end - time.time()), f"the ship has version {ship.status()['version']} of {last}")
