"""The disk of a pair's standby is all but full, so commits are refused. The operator stops it and takes over,
and its unit starts it again. It must not count before it has room, or commits stop once more.
Needs `unshare -m`. CONTROL=1 fills no disk.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import shutil
import subprocess
import time

from group_rig import Pair, takeover
from rig import TMP, Node, finish

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
pair = Pair(nodes=[Node("m1").init(), Node("m2", disk)])
primary, standby = pair.members
standby.stop()
if not os.environ.get("CONTROL"):
    with open(f"{disk}/filler", "wb") as filler:
        filler.write(bytes(shutil.disk_usage(disk).free - (1 << 20)))
assert takeover(primary)[0] == 0
standby.start()
time.sleep(3)
reply = primary.call("COMMIT", "PUT", "cargo", "aboard")
pair.describe()
if not isinstance(reply, int):
    finish(False, f"after the takeover a commit gets {reply}")
if not os.environ.get("CONTROL"):
    os.remove(f"{disk}/filler")
finish(pair.whole() and standby.reaches(reply, 10), "with room, the standby must count again")
