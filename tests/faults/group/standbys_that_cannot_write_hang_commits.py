"""One standby is down and the other's disk is full, so no majority can sync. Commits should be refused, and
the primary's status should say why. Needs `unshare -m`. CONTROL=1 kills the second standby instead.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess
import time

from group_rig import Group
from rig import TMP, Node, finish

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
group = Group(2)
primary, down = group.members
full = group.enlist(Node("m3", disk))
assert group.whole() and group.primary() is primary
down.kill()
if os.environ.get("CONTROL"):
    full.kill()
else:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], stderr=subprocess.DEVNULL)
reply = 0
while isinstance(reply, int):
    began = time.time()
    reply = primary.call("COMMIT", "PUT", "cargo", os.urandom(10000), timeout=45)
status = primary.status()
print({name: status.get(name) for name in ("state", "state_reason")}, status["group"])
print([(row["name"], row["reachable"]) for row in status["members"]])
finish(
    not reply.startswith("DOWN") and bool(status.get("state_reason")),
    (
        f"after {time.time() - began:.0f} s the commit has {reply[:70]!r}; state_reason"
        f" {status.get('state_reason')!r}"
    ),
)
