"""A group of three without etcd is idle. A standby's machine goes silent just before `switchover --to` it.
The primary and the other standby are sound, and reach each other.

Only a standby is lost, so commits must go on with no `takeover`, whatever the command answers.
CONTROL=1 loses the standby without a switchover.
"""
import signal
import time

from command_rig import at, run, set_all
from faults import CONTROL
from group_rig import Pair
from rig import finish, until

group = Pair(3)
primary, (lost, other) = group.primary(), group.standbys()
set_all(primary, "booking/", 10, "booked")
time.sleep(1)
lost.proc.send_signal(signal.SIGSTOP)
said = "no switchover" if CONTROL else run("switchover", at(primary), "--to", lost.name)[1]


def commits():
    return any(isinstance(node.call("COMMIT", "PUT", "a", "b", timeout=3), int) for node in (primary, other))


went_on = until(commits, 40, 0.2)
finish(
    went_on, f"{said}; then {'commits go on' if went_on else 'neither sound member takes a commit in 40 s'}"
)
