"""In a group of three, a token is revoked while m3 is off. The other two are then lost for good. The operator
runs `restore --force` on m3, which is killed near its end, and runs it again. He founds a new pair.

The restored primary must feed nobody until `token confirm`, as the command says, since it may have missed a
revocation. So the thief must not get a new commit. CONTROL=1 does not kill the first restore.
"""
import shutil
import subprocess
import time

from command_rig import at, commit, do, value
from faults import CONTROL
from group_rig import Pair
from rig import BIN, TMP, Node, finish

group = Pair(3)
primary = group.primary()
other, survivor = group.standbys()
do("token", "issue", "aurora", "--address", at(primary), "--output", f"{TMP}/aurora.token")
assert survivor.reaches(commit(primary, "PUT", "first", 1), 20)
survivor.stop()
do("token", "revoke", "aurora", "--address", at(primary))
for lost in primary, other:
    lost.kill()
    shutil.rmtree(lost.dir)

restore = ["restore", survivor.dir, "--state-dir", survivor.state, "--force", "--patience", "1s"]
if not CONTROL:
    kill = ["-P", f"{survivor.dir}/leaving", "-e", "inject=unlink,unlinkat:signal=KILL"]
    assert subprocess.run(["strace", "-f", "-o", "/dev/null", *kill, BIN, *restore]).returncode != 0
said = do(*restore)
assert "feeds nobody" in said

group = Pair(nodes=[survivor, Node("m4")])
version = commit(group.primary(), "PUT", "secret", "made after the revocation")
thief = Node("thief")
thief.args = ["follower", "--primary", group.addrs, "--token-file", f"{TMP}/aurora.token"]
thief.start().reaches(version, 8)
time.sleep(0.5)
held, stolen = group.primary().status().get("tokens_held"), value(thief, "secret")
finish(
    not isinstance(stolen, bytes), f"with no `token confirm`, tokens_held is {held}; the thief reads {stolen}"
)
