"""A pair knows 200 followers, all at sea. The link between its members has a steady 64 kbit/s and loses
nothing. One client makes a commit of 10 bytes, five times a second.

The link carries that load many times over, and no follower, however absent, may stop commits. So for 40 s
each commit must be acknowledged within 10 s. Each follower costs 0.4 kbit/s, so 1,200 would fill 512 kbit/s.

With CONTROL=1 the pair knows 20 followers.
"""
import time

import group_rig
import rig
from survivor_rig import NarrowWiring, received_mb
from faults import CONTROL
from pair_rig import wipe

FOLLOWERS = 20 if CONTROL else 200

group_rig.Wiring = NarrowWiring
pair = group_rig.Pair(round_trip=0)
primary, standby = pair.members
for first in range(0, FOLLOWERS, 20):
    ships = [rig.Node(f"ship-{n}") for n in range(first, first + 20)]
    for ship in ships:
        ship.args = [
            "follower",
            "--primary",
            primary.addr,
            "--token-file",
            f"{rig.TMP}/join.token",
            "--cache-mb",
            16,
        ]
        ship.relays = False
        ship.start(wait=0)
    for ship in ships:
        assert rig.until(lambda: ship.status().get("state") == "in_step", 30), ship.tail()
    time.sleep(1.2)
    for ship in ships:
        ship.kill()
        wipe(ship)

time.sleep(3)
before = received_mb(standby)
time.sleep(6)
idle_kbit = (received_mb(standby) - before) * 8000 / 6

pair.wiring.rates[standby] = 8_000
made, longest, reply, end = 0, 0, 0, time.time() + 40
while time.time() < end and isinstance(reply, int):
    sent = time.time()
    reply = primary.call("COMMIT", "PUT", "cargo", "0123456789", timeout=20)
    longest = max(longest, time.time() - sent)
    made += isinstance(reply, int)
    time.sleep(0.2)
rig.finish(
    isinstance(reply, int) and longest < 10,
    f"with {FOLLOWERS} absent followers an idle pair uses {idle_kbit:.0f} kbit/s;"
    f" at 64 kbit/s {made} commits were made,"
    f" the longest wait was {longest:.1f} s, and the last got {str(reply)[:60]}",
)
