"""A standby is down for 10 s while commits go on, and starts again on a full disk. If it answers reads, its
`lag_ms` should be no less than its true lag. Needs `unshare -m`. CONTROL=1 leaves the disk its room.
"""
import subprocess
import time

from faults import CONTROL, Disk, own_mounts, put

own_mounts()
from group_rig import Group
from rig import Node, finish

group, disk = Group(size=2), Disk("disk", 100)
standby = group.enlist(Node("m3", disk.root))
assert group.whole()
primary = group.primary()
held = put(primary, "cargo", "ashore")
assert standby.reaches(held, 5)
standby.stop()
put(primary, "cargo", "aboard")
behind_since = time.time()
for n in range(100):
    put(primary, f"scan/{n}", "x" * 100000)
    time.sleep(0.1)
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk.root}/filler", "bs=4k"], stderr=subprocess.DEVNULL)
standby.start()
worst, seen, end = 0, "it never showed the old version", time.time() + 5
while time.time() < end:
    true_lag = int((time.time() - behind_since) * 1000)
    status = standby.status()
    if status.get("ready") and status["version"] <= held and true_lag - status["lag_ms"] > worst:
        worst = true_lag - status["lag_ms"]
        seen = f"{status['state']}, ready, lag_ms {status['lag_ms']} while {true_lag} ms behind"
    time.sleep(0.02)
print("a read:", standby.call("READ", "cargo"))
assert standby.proc.poll() is None, standby.tail()
finish(worst == 0, seen)
