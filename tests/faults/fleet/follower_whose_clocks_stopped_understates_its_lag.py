"""A follower is frozen for 15 s with all its clocks stopped, as a hypervisor can do, and its link is down
when it goes on. It cannot know of that time. But it must soon stop saying `in_step`, its lag must
lack no more than that time, and the primary's row for it must be right.
CONTROL=1 lets its clocks run meanwhile. Needs libfaketime.
"""
import json
import os
import signal
import sysconfig
import time

from faults import CONTROL, Link, put, read
from rig import TMP, Node, finish, until

FROZEN = 15


def set_clocks(offset):
    with open(f"{TMP}/draft", "w") as draft:
        draft.write(f"{offset:+}")
    os.replace(f"{TMP}/draft", f"{TMP}/offset")


primary = Node("primary").init().primary()
read(primary, "k")
link = Link(primary)
library = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1"
os.stat(library)  # The loader would only warn.
set_clocks(0)
os.environ.update(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=f"{TMP}/offset", FAKETIME_NO_CACHE="1")
ship = Node("ship").follower(link.addr)
del os.environ["LD_PRELOAD"]
assert ship.reaches(put(primary, "k", 0), 20)
assert until(lambda: ship.status()["state"] == "in_step", 10)
link.cut = True
ship.proc.send_signal(signal.SIGSTOP)
put(primary, "k", 1)
since = time.time()
time.sleep(FROZEN)
set_clocks(0 if CONTROL else -FROZEN)
ship.proc.send_signal(signal.SIGCONT)
woken = time.time()
wrong = []
while (late := time.time() - woken) < 4:
    status = ship.status()
    row = json.loads(primary.call("STATUS", "FLEET"))["fleet"][0]
    known = late + FROZEN * CONTROL
    if status["lag_ms"] < 1000 * known or (status["state"] == "in_step" and known > 2):
        wrong.append(f"{status['state']} with lag_ms {status['lag_ms']} at {late:.1f} s")
    if row["lag_ms"] < 1000 * (woken + late - since):
        wrong.append(f"a row with lag_ms {row['lag_ms']} at {late:.1f} s")
    time.sleep(0.1)
finish(not wrong, f"{len(wrong)} answers understate the lag: {wrong[:1] + wrong[-1:]}")
