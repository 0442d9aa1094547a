"""A token is revoked after a backup, and the primary's whole machine is lost. The backup is restored on
another while no node of the fleet can be reached. The revoked token must get nothing, also after a second
restore, and the depot must be fed once the tokens are confirmed. CONTROL=1 takes the backup after the
revocation.
"""
import os
import shutil

from faults import CONTROL, put, sh
from rig import BIN, TMP, Node, finish

old, new, thief = Node("old").init().primary(), Node("new"), Node("thief")
address = f"127.0.0.1:{old.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
steps = [("backup", address, f"{TMP}/backup"), ("token", "revoke", "ship", "--address", address)]
for step in steps[::-1] if CONTROL else steps:
    sh(BIN, *step)
old.kill()
os.mkdir(new.dir, 0o700), shutil.copy(f"{TMP}/primary.key", new.dir)
for _ in range(2):
    code, out = new.tool("restore", "--from", f"{TMP}/backup", "--force")
    assert code == 0 and "token confirm" in out, out
new.primary()
thief.args = ["follower", "--primary", new.addr, "--token-file", f"{TMP}/ship.token"]
got = thief.start().reaches(put(new, "k", "after the revocation"), 5)
assert "token confirm" in new.status()["state_reason"]
depot = Node("depot").follower(new.addr)
for step in ("revoke", "ship"), ("confirm",):
    sh(BIN, "token", *step, f"127.0.0.1:{new.port}")
assert depot.reaches(put(new, "k", "confirmed"), 20)
new.kill()
assert depot.reaches(put(new.start(), "k", "restarted"), 20)
assert "token confirm" not in new.status()["state_reason"]
got = got or thief.reaches(1, 3)
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
