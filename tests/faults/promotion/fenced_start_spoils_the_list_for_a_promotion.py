"""A follower's directory is given the key and started as a primary, under another name. It is fenced, and
must leave its list alone, so that `promote` finds the depot that alone has the last commit.
CONTROL=1 leaves out that start.
"""
import shutil
import signal
import time

import faults
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
standby = Node("standby").follower(primary.addr)
depot = Node("depot").follower(primary.addr, "--source", primary.addr)
version = faults.put(primary, "k", "old")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)
standby.stop()
assert depot.reaches(faults.put(primary, "k", "new"), 20)
primary.kill()
time.sleep(1.5)
depot.proc.send_signal(signal.SIGSTOP)
if not faults.CONTROL:
    shutil.copy(f"{TMP}/primary.key", standby.dir)
    standby.name = "heir"
    assert standby.primary().status()["state"] == "fenced"
depot.proc.send_signal(signal.SIGCONT)
code, said = faults.promote(standby)
assert code == 0, said
value = faults.read(standby.primary(), "k")[2][0]
finish(value == b"new", f"the promoted node has {value}")
