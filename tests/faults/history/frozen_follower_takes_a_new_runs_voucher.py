"""A follower without limits, below a relay with a rate, is frozen with all its clocks. Meanwhile the primary
crashes, starts again and makes a commit that takes the relay a while. Seconds later the follower goes on,
and lacks that commit. It must not say `in_step`. CONTROL=1 leaves the primary running.
"""
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish, until
from rival_rig import FAKETIME


def set_clocks(offset):
    Path(f"{TMP}/draft").write_text(f"{offset:+.3f}")
    os.replace(f"{TMP}/draft", f"{TMP}/offset")


primary, ship, lost = Node("primary").init().primary(), Node("ship"), 0
relay = Node("relay").follower(primary.addr, "--max-rate", "1Mbit")
set_clocks(0)
clocks = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME_TIMESTAMP_FILE={TMP}/offset", "FAKETIME_NO_CACHE=1"]
ship.program = ["env", *clocks, BIN]
ship.follower(relay.addr, "--source", relay.addr)
for _ in range(2 if CONTROL else 6):
    assert ship.reaches(put(primary, "k", 0), 60) and until(lambda: ship.status()["state"] == "in_step", 60)
    ship.proc.send_signal(signal.SIGSTOP)
    began = time.time()
    if not CONTROL:
        primary.kill()
        primary.start()
    assert until(lambda: relay.reaches(put(primary, "k", 1), 5), 20)
    missed, committed = put(primary, "scan", os.urandom(750_000)), time.time()
    time.sleep(4)
    lost += time.time() - began
    set_clocks(-lost)
    ship.proc.send_signal(signal.SIGCONT)
    age, status = time.time() - committed, ship.status()
    print(status["state"], status["lag_ms"], status["version"], missed)
    if wrong := status["state"] == "in_step" and status["version"] < missed:
        break
finish(
    not wrong,
    f"it lacks a commit of {age:.1f} s ago, and says {status['state']} with a lag of {status['lag_ms']} ms",
)
