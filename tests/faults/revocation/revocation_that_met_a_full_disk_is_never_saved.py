"""A relay's disk (a tmpfs of its own; needs root) is full for 3 s, during which a token is revoked. Room
comes back, and the relay stays in step for 25 s. It is then stopped cleanly and promoted. The revoked token
must get nothing.
CONTROL=1 revokes just after the room has come back.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import subprocess
import time

from rig import TMP, Node, finish

CONTROL, disk = os.environ.get("CONTROL"), f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
primary = Node("primary").init().primary()
relay = Node("relay")
relay.dir = f"{disk}/relay"
relay.follower(primary.addr)
open(f"{TMP}/stolen.token", "wb").write(primary.call("TOKEN", "ISSUE", "stolen"))
assert relay.reaches(primary.call("COMMIT", "PUT", "a", "1"), 20)
time.sleep(2)
subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
if not CONTROL:
    assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
time.sleep(3)
os.remove(f"{disk}/filler")
if CONTROL:
    assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
for i in range(25):
    version = primary.call("COMMIT", "PUT", "secret", "written after the revocation")
    time.sleep(1)
assert relay.reaches(version, 20)
print("relay:", relay.status()["state"], "| has DIR/revocations:", os.path.exists(f"{relay.dir}/revocations"))
primary.stop()
relay.stop()
assert relay.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")[0] == 0
relay.primary()
thief = Node("thief")
thief.args = ["follower", "--primary", relay.addr, "--token-file", f"{TMP}/stolen.token"]
fed = thief.start().reaches(version, 10)
print("thief:", thief.call("READ", "secret"))
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(
    not fed,
    (
        f"the revoked token {'copied the database' if fed else 'got nothing'} from a node that had heard of"
        " the revocation"
    ),
)
