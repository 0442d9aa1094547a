"""A running standby's directories are copied just before its last commit and a kill, and are then written
back over the same files, marks included. It must not vote with them. CONTROL=1 runs chown instead, after
which it must raise no alarm. Needs etcd on PATH.
"""
import os
import time

from faults import CONTROL, put, sh, start_group
from rig import TMP, Node, finish, until

members = [Node(name) for name in "abc"]
a = start_group(members)(20)
b = next(m for m in members if m is not a)
assert b.reaches(put(a, "k", "old"), 20)
time.sleep(1.2)
copies = {f"{TMP}/backup-{number}": path for number, path in enumerate((b.dir, b.state))}
for copy, path in copies.items():
    sh("cp", "-a", path, copy)
assert b.reaches(put(a, "k", "acknowledged"), 20)
for member in b, *members:
    member.kill()
for copy, path in copies.items():
    if CONTROL:
        sh("chown", "-R", os.getuid(), path)
    else:
        sh("cp", "-a", f"{copy}/.", path)
b.start()
time.sleep(1)
reason = until(lambda: b.status().get("state_reason"), 20)
finish(("casts no vote" in reason) != bool(CONTROL), f"it says: {reason}")
