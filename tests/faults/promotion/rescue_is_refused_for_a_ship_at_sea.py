"""The manual's rescue for "a file was replaced" (backup, stop, restore) must pass while a ship is at sea, as
a restore after any clean stop does. CONTROL=1 replaces no file.
"""
import os
import shutil
import subprocess
import time

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish, until

primary = Node("primary").init().primary()
depot, ship = (Node(name).follower(primary.addr) for name in ("depot", "ship"))
assert ship.reaches(put(primary, "k", "old"), 20)
time.sleep(2)
ship.stop()
time.sleep(12)
assert depot.reaches(put(primary, "k", "new"), 20)
if not CONTROL:
    os.rename(shutil.copy(f"{primary.dir}/data", f"{TMP}/copy"), f"{primary.dir}/data")
    assert until(lambda: primary.status()["state"] == "failed", 10)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/rescue.backup"], check=True)
primary.stop()
code, said = primary.tool("restore", "--from", f"{TMP}/rescue.backup")
print(primary.tail(5), said, sep="\n")
finish(code == 0, f"restore exits {code}, with a backup of the last version")
