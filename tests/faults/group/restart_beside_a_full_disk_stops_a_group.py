"""One standby's disk fills under load, and all three members restart before it is away. All return, and two
have room, so commits must resume with no operator. Needs `unshare -m`. CONTROL=1 fills no disk.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess

from group_rig import Pair
from rig import TMP, Node, finish, until

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
group = Pair(nodes=[Node("m1").init(), Node("m2"), Node("m3", disk)])
primary = group.primary()
if not os.environ.get("CONTROL"):
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], stderr=subprocess.DEVNULL)
for number in range(300):
    assert isinstance(primary.call("COMMIT", "PUT", f"scan/{number}", os.urandom(30000)), int)
for member in group.members:
    member.kill()
for member in group.members:
    member.start()


def commits():
    return any(isinstance(m.call("COMMIT", "PUT", "cargo", "aboard", timeout=2), int) for m in group.members)


resumed = until(commits, 20)
group.describe()
finish(resumed, "commits resumed" if resumed else "all three run and two have room, but none takes a commit")
