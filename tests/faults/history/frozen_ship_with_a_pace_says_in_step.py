"""A follower with a pace is frozen for 9 s with all its clocks stopped, and misses a commit. Its link is down
when it goes on. It must not say `in_step`. CONTROL=1 lets its clocks run meanwhile.
"""
# Known issue: frozen-in-step
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, Link, put
from rig import BIN, TMP, Node, finish, until
from rival_rig import FAKETIME


def set_clocks(offset):
    Path(f"{TMP}/draft").write_text(f"{offset:+.3f}")
    os.replace(f"{TMP}/draft", f"{TMP}/offset")


primary, ship = Node("primary").init().primary(), Node("ship")
link, lost = Link(primary), 0
set_clocks(0)
ship.program = [
    "env",
    f"LD_PRELOAD={FAKETIME}",
    f"FAKETIME_TIMESTAMP_FILE={TMP}/offset",
    "FAKETIME_NO_CACHE=1",
    BIN,
]
ship.follower(link.addr, "--pace", "4s")
# It says so only for a moment, which a busy machine can miss.
for _ in range(2 if CONTROL else 15):
    link.cut = False
    assert ship.reaches(put(primary, "k", 0), 60) and until(lambda: ship.status()["state"] == "in_step", 60)
    link.cut = True
    ship.proc.send_signal(signal.SIGSTOP)
    began = time.time()
    missed = put(primary, "k", 1)
    time.sleep(9)
    lost += (time.time() - began) * (not CONTROL)
    set_clocks(-lost)
    ship.proc.send_signal(signal.SIGCONT)
    status = ship.status()
    if wrong := status["state"] == "in_step" and status["version"] < missed:
        break
finish(not wrong, f"it says {status['state']}, with a lag of {status['lag_ms']} ms")
