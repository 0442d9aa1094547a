"""Root runs `followers` on another user's directories, and it is killed. Started again, it must run its
regions.
CONTROL=1 leaves the directories root's.
"""
import contextlib
import os
import signal
import time

from region_rig import Regions, pid_of
from faults import CONTROL
from rig import finish

regions = Regions("north")
north = regions.nodes[0]
if not CONTROL:
    os.chown(regions.home, 65534, 65534)
supervisor = regions.start()
assert north.reaches(1, 30)
child = pid_of(supervisor, north)
supervisor.kill()
time.sleep(5)
orphan = bool(north.status())
supervisor = regions.start()
time.sleep(10)
code, serves = supervisor.proc.poll(), north.reaches(1, 20)
with contextlib.suppress(ProcessLookupError):
    os.kill(child, signal.SIGKILL)
finish(
    code is None and serves,
    f"an orphan ran on: {orphan}; the new supervisor's exit: {code}; {supervisor.tail(2)[-150:]}",
)
