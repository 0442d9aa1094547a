"""The disk of a pair's primary fills, and both members restart. Commits must wait for room, but on a full
disk reads go on. Needs `unshare -m`. CONTROL=1 fills no disk.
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
pair = Pair(nodes=[Node("m1", disk).init(), Node("m2")])
primary = pair.primary()
assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)

# Each start adds a few entries, which sooner or later need another block.
for turn in range(10):
    for member in pair.members:
        member.kill()
    if not os.environ.get("CONTROL"):
        subprocess.run(f"cat /dev/zero >> {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
    for member in pair.members:
        member.start()
    if not until(lambda: any(isinstance(m.call("READ", "cargo"), list) for m in pair.members), 15):
        pair.describe()
        finish(False, f"after restart {turn + 1} both members run, and neither answers a read")
finish(True, "reads go on after every restart")
