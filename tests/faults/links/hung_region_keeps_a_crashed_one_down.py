"""Under `followers`, one region's follower hangs, for which SIGSTOP stands in, and the operator removes it
from the file. Another region's follower then crashes, and must start again after 2 s.
CONTROL=1 lets the first stop.
"""
import os
import signal
import time

from region_rig import Regions, pid_of
from faults import CONTROL
from rig import finish

regions = Regions("north", "south")
north, south = regions.nodes
supervisor = regions.start()
assert north.reaches(1, 30) and south.reaches(1, 30)
hung = pid_of(supervisor, north)
if not CONTROL:
    os.kill(hung, signal.SIGSTOP)
regions.configure(south)
supervisor.proc.send_signal(signal.SIGHUP)
time.sleep(3)
os.kill(pid_of(supervisor, south), signal.SIGKILL)
time.sleep(1)
serves = south.reaches(1, 60)
if not CONTROL and pid_of(supervisor, north):
    os.kill(hung, signal.SIGKILL)
finish(
    serves,
    f"60 s after its crash the other region serves: {serves}; the log says: {supervisor.tail(1)[-90:]}",
)
