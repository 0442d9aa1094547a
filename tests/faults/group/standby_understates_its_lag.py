"""A node that says `in_step` must not understate its lag. The way to one standby of a group becomes 3 s long,
as a full queue makes it, and the primary then moves to the other standby. No clock is touched. CONTROL=1
leaves the primary where it is.
FAULT=pause instead stops the standby's process for 8 s, during which the primary moves, commits and is
killed. Needs etcd on PATH.
"""
import os
import signal
import subprocess
import time

from faults import CONTROL, Link, put, start_group
from rig import BIN, Node, finish, until

pause = os.environ.get("FAULT") == "pause"
a, b, c = members = [Node(name) for name in "abc"]
link = Link(c)
leader = start_group(members, links=[link])


def move(to):
    subprocess.run([BIN, "switchover", f"127.0.0.1:{leader(20).port}", "--to", to.name], capture_output=True)
    assert until(lambda: leader(20) is to, 20)


for to in (b, a):  # so that each has a link to the third
    move(to), time.sleep(1)
assert c.reaches(put(a, "k", 0), 20)
if pause:
    c.proc.send_signal(signal.SIGSTOP)
else:
    for tenths in range(31):
        link.delay = tenths / 10
        time.sleep(0.1)
if not CONTROL:
    move(b)
primary, acked, worst, wrong, samples = leader(20), [], (0, 0), 0, 0


def commit():
    return acked.append((put(primary, "k", 1), time.time()))


if pause:
    commit(), time.sleep(0.02), commit()
    primary.kill(), time.sleep(8)
    a.kill(), b.kill(), c.proc.send_signal(signal.SIGCONT)
end = time.time() + (2 if pause else 20)
while time.time() < end:
    pause or commit()
    asked, s = time.time(), c.status()
    true_ms = max([int((asked - t) * 1000) for v, t in acked if v > s["version"]], default=0)
    samples += 1
    if s["state"] == "in_step" and true_ms > s["lag_ms"] + 100:
        wrong, worst = wrong + 1, max(worst, (true_ms - s["lag_ms"], s["lag_ms"]))
    time.sleep(0.05)
finish(
    not wrong,
    (
        f"{wrong} of {samples} statuses understated it; at worst in_step with lag_ms {worst[1]} while"
        f" {sum(worst)} ms behind; the last was {s['state']} with lag_ms {s['lag_ms']}, {true_ms} ms behind"
    ),
)
