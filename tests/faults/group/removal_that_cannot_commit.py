"""One standby's disk is full, and the group goes on with the other. The operator takes that other one out. No
change is made that the reachable members could not commit, so this should be refused. Needs `unshare -m`.
CONTROL=1 has the first standby down instead of full.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess
import time

from group_rig import Group, command
from rig import TMP, Node, finish

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
group = Group(2)
primary, sound = group.members
full = group.enlist(Node("m3", disk))
assert group.whole() and group.primary() is primary
if os.environ.get("CONTROL"):
    full.kill()
else:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], stderr=subprocess.DEVNULL)
for _ in range(50):
    assert isinstance(primary.call("COMMIT", "PUT", "scan", os.urandom(10000)), int)
time.sleep(2)
print(command("group", "remove", sound.name, "--address", f"127.0.0.1:{primary.port}"))
reply = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=30)
group.describe()
finish(
    isinstance(reply, int),
    f"the next commit got {reply}; members that count: {primary.status()['group']['members']}",
)
