"""The primary is cut off, and a ship with no fleet port moves to a relay of 0.5.0. That link goes silent, and
the ship gets through to the primary, which is sent commits and dies. The standby must take over with all that
was acknowledged. CONTROL=1 gives the relay this release.
"""
from faults import CONTROL
from pair_rig import Site
from previous import PREVIOUS
from rig import until

site = Site()
ashore, to_old = site.link(site.first), site.link(site.first)
relay = site.follower("relay", ashore, site.standby, program=None if CONTROL else PREVIOUS)
to_relay = site.link(relay)
ship = site.follower("ship", to_old, to_relay, relays=False)
site.wiring.cut()
ashore.cut = to_old.cut = True
assert until(lambda: ship.status().get("source") == to_relay.addr, 40)
to_relay.cut, to_old.cut = True, False
assert until(lambda: ship.status().get("source") == to_old.addr, 40)
site.offer(site.first)
site.first.kill()
site.take_over(site.standby)
site.finish()
