"""The one depot that confirmed commits under `--sync-followers 1` is restored from an older backup, and no
primary has fed it since. `promote` must refuse, as it does if the depot's directory was put back or emptied
before that restore. CONTROL=1 empties it first.
"""
import os
import shutil
import subprocess
import time

from faults import CONTROL, promote, put, read
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary("--sync-followers", 1)
standby, depot = (Node(name).follower(primary.addr) for name in ("standby", "depot"))
version = put(primary, "k", "old")
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(3)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/week.backup"], check=True)
standby.stop()
confirmed = {f"cargo/{i:03}": put(primary, f"cargo/{i:03}", os.urandom(100)) for i in range(200)}
primary.kill()
time.sleep(2)
depot.stop()
if CONTROL:
    shutil.rmtree(depot.dir)
assert depot.tool("restore", "--from", f"{TMP}/week.backup")[0] == 0
read(depot.start(), "k")
code, said = promote(standby)
print(said)
if code != 0:
    finish(code == 6, f"promote exited with {code}")
assert isinstance(read(standby.primary(), "k"), list)
lost = [key for key in confirmed if read(standby, key)[2] == [None]]
finish(not lost, f"promote exited with 0, and {len(lost)} of 200 confirmed commits are abandoned")
