"""A primary is restored on a new disk from a backup that is older than a revocation, and founds a group. A
depot that knows of the revocation connects, and the group's primary then shuts the token out. The depot goes
offline, and the primary is moved. A switchover keeps revocations, so the token must still get nothing.
CONTROL=1 leaves the switchover out. Needs etcd on PATH.
"""
import os
import shutil
import subprocess
import time

from group_rig import Group, command
from rig import BIN, TMP, Err, Node, finish, until

first, depot, stolen = Node("first").init().primary(), Node("depot"), Node("stolen")
depot.follower(first.addr)


def token(*words):
    return subprocess.run([BIN, "token", *words, "--address", f"127.0.0.1:{first.port}"], check=True)


token("issue", "aurora", "--output", f"{TMP}/aurora.token")
assert depot.reaches(first.call("COMMIT", "PUT", "first", "1"), 20)
code, said = command("backup", f"127.0.0.1:{first.port}", f"{TMP}/backup")
assert code == 0, said
token("revoke", "aurora")
time.sleep(2), depot.stop(), first.kill()
m1 = Node("m1")
os.mkdir(m1.dir, 0o700), shutil.copy(f"{TMP}/primary.key", m1.dir)
code, said = m1.tool("restore", "--from", f"{TMP}/backup", "--force")
assert code == 0, said
group = Group(founder=m1)
primary = group.primary()
depot.follower(group.addrs)
# The hold must outlast a switchover too, and the revocation is learnt in spite of it.
assert command("switchover", f"127.0.0.1:{primary.port}")[0] == 0
primary = group.primary()
assert until(lambda: "revoked" in str(primary.call("TOKEN", "ISSUE", "aurora")), 20)
assert "token confirm" in primary.status()["state_reason"]
assert not depot.reaches(3, 3) and depot.status()["version"] == 2
assert command("token", "confirm", f"127.0.0.1:{primary.port}")[0] == 0
assert depot.reaches(primary.call("COMMIT", "PUT", "second", "2"), 20)
stolen.args = ["follower", "--primary", group.addrs, "--token-file", f"{TMP}/aurora.token"]
stolen.start(), time.sleep(6)
before = stolen.call("READ", "second")
print("before:", before)
assert isinstance(before, Err)
stolen.stop(), depot.stop()
if not os.environ.get("CONTROL"):
    code, said = command("switchover", f"127.0.0.1:{primary.port}")
    assert code == 0, said
later = group.primary().call("COMMIT", "PUT", "secret", "committed after the revocation")
stolen.start().reaches(later, 12)
reply = stolen.call("READ", "secret")
finish(isinstance(reply, Err), f"the follower with the revoked token answers {str(reply)[:90]}")
