"""A ship is on its way back when its relay and the primary freeze. It must go on at another relay that it was
offered. Without those it would try the relays of its list, but only after 10 s.
"""
import signal
import time

from faults import CONTROL
from rig import finish, until
from slow_relay_rig import RATE_OF_CHANGE, Fleet

fleet = Fleet()
ship = fleet.ships[0]
ship.stop()
time.sleep(25)
version = fleet.load.stop()
for relay in fleet.relays:
    relay.link.rate = 5 * RATE_OF_CHANGE
ship.start()
assert until(lambda: ship.status()["transfer"]["permille"] > 100, 20)
relay = next(relay for relay in fleet.relays if relay.link.addr == ship.status()["source"])
lost, began = [] if CONTROL else [relay, fleet.primary], time.time()
for node in lost:
    node.proc.send_signal(signal.SIGSTOP)
relay.link.silent = not CONTROL
until(lambda: CONTROL or ship.status()["source"] not in (None, "", relay.link.addr), 30)
seconds, arrived = time.time() - began, ship.reaches(version, 30)
relay.link.silent = False
for node in lost:
    node.proc.send_signal(signal.SIGCONT)
finish(seconds < 8 and arrived and fleet.has_one_root(), f"it had another source after {seconds:.1f} s")
