"""A follower below a relay and a primary of 0.5.0 is frozen with all its clocks, and misses a commit. Its
link is down when it goes on. It must not say `in_step`. CONTROL=1 lets its clocks run meanwhile.
"""
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, Link, put
from previous import PREVIOUS
from rig import BIN, TMP, Node, finish, until
from rival_rig import FAKETIME


def set_clocks(offset):
    Path(f"{TMP}/draft").write_text(f"{offset:+.3f}")
    os.replace(f"{TMP}/draft", f"{TMP}/offset")


primary, relay, ship, lost = Node("primary"), Node("relay"), Node("ship"), 0
primary.program = relay.program = [PREVIOUS]
primary.init().primary()
link = Link(relay.follower(primary.addr))
set_clocks(0)
clocks = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME_TIMESTAMP_FILE={TMP}/offset", "FAKETIME_NO_CACHE=1"]
ship.program = ["env", *clocks, BIN]
ship.follower(link.addr, "--source", link.addr)
for _ in range(4):
    link.cut = False
    assert ship.reaches(put(primary, "k", 0), 60) and until(lambda: ship.status()["state"] == "in_step", 60)
    link.cut = True
    ship.proc.send_signal(signal.SIGSTOP)
    began = time.time()
    missed = put(primary, "k", 1)
    time.sleep(3)
    lost += (time.time() - began) * (not CONTROL)
    set_clocks(-lost)
    ship.proc.send_signal(signal.SIGCONT)
    status = ship.status()
    if wrong := status["state"] == "in_step" and status["version"] < missed:
        break
finish(not wrong, f"it says {status['state']}, with a lag of {status['lag_ms']} ms")
