"""A pair's standby has one damaged value of 4 MB. The link carries 4 Mbit/s, and after every 3 s it stalls
and drops, so the piece with that value never arrives. The standby must still apply a commit to another key.
CONTROL=1 leaves out the damage.
"""
import os
import time

import rig
from faults import CONTROL, put
from group_rig import Pair

pair = Pair(round_trip=0, options=("--cache-mb", 64, "--scrub-rate", 0))
primary, (standby,) = pair.primary(), pair.standbys()
scan = os.urandom(4_000_000)
assert standby.reaches(put(primary, "scan", scan), 60)
standby.stop()
with open(f"{standby.dir}/data", "r+b") as file:
    data = file.read()
    for at in range(0, len(scan) * (not CONTROL), 200_000):
        if (place := data.find(scan[at : at + 16])) >= 0:
            os.pwrite(file.fileno(), bytes(8), place)
standby.start()
assert pair.whole(60)
pair.wiring.rates[standby] = 500_000
assert CONTROL or rig.until(lambda: str(standby.call("READ", "scan")).startswith("CORRUPT"), 60)
time.sleep(1)  # for the mend to begin


def commit():
    reply = primary.call("COMMIT", "PUT", "position", "Rotterdam")
    return isinstance(reply, int) and reply


assert (version := rig.until(commit, 60))
began = time.time()
while not (applied := standby.reaches(version, 3)) and time.time() - began < 90:
    pair.wiring.cut()
    time.sleep(2)
    pair.wiring.reset()
    pair.wiring.heal()
rig.finish(
    applied,
    f"after {time.time() - began:.0f} s the standby {'has' if applied else 'has not'} applied the commit",
)
