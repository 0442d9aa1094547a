"""The primary's disk fills, and a standby takes over. On a full disk reads go on, so the former primary
should still answer them, and it should start again after a stop. Needs `unshare -m`. CONTROL=1 has a single
primary instead.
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
node = Node("m1", disk).init()
group = None if os.environ.get("CONTROL") else Group(founder=node)
if not group:
    node.primary()
node.call("COMMIT", "PUT", "cargo", "aboard")
subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], stderr=subprocess.DEVNULL)
while isinstance(reply := node.call("COMMIT", "PUT", "scan", os.urandom(10000)), int):
    pass
if group:
    group.primary(among=group.members[1:]).call("COMMIT", "PUT", "scan", os.urandom(10000))
time.sleep(5)
state, read = node.status().get("state"), node.call("READ", "cargo")
print(f"commit: {reply[:80]}\nstate: {state}\nread: {str(read)[:80]}")
node.stop()
node.start()
time.sleep(3)
code = node.proc.poll()
print("after a restart:", "it runs" if code is None else f"exit {code}: {node.tail(1)}")
finish(isinstance(read, list) and code is None, f"state {state}, read {str(read)[:20]}, restart exit {code}")
