"""Under `followers`, one region's follower hangs, and the operator replaces it in the file by another region.
The hung one must be ended, and the new one must start.
CONTROL=1 lets the first stop.
"""

import os
import signal

from region_rig import Regions, pid_of
from faults import CONTROL
from rig import finish

regions = Regions("north", "south")
north, south = regions.nodes
regions.configure(north)
supervisor = regions.start()
assert north.reaches(1, 30)
if not CONTROL:
    os.kill(pid_of(supervisor, north), signal.SIGSTOP)
regions.configure(south)
supervisor.proc.send_signal(signal.SIGHUP)
serves = south.reaches(1, 90)
if hung := pid_of(supervisor, north):
    os.kill(hung, signal.SIGKILL)
finish(serves and not hung, f"the new region serves: {serves}; the hung one is still there: {bool(hung)}")
