"""A token is revoked after a backup, and the primary's whole machine is lost. A forced restore on another is
told of a follower that heard of the revocation, which then stops. The revoked token must get nothing.
CONTROL=1 takes the backup after the revocation.
"""
import os
import shutil
import time

from faults import CONTROL, put, sh
from rig import BIN, TMP, Node, finish

old, new, depot, thief = Node("old").init().primary(), Node("new"), Node("depot"), Node("thief")
address = f"127.0.0.1:{old.port}"
sh(BIN, "token", "issue", "ship", "--address", address, "--output", f"{TMP}/ship.token")
depot.follower(old.addr)
steps = [("backup", address, f"{TMP}/backup"), ("token", "revoke", "ship", "--address", address)]
for step in steps[::-1] if CONTROL else steps:
    sh(BIN, *step)
assert depot.reaches(put(old, "k", "before"), 20)
time.sleep(1)
old.kill()
os.mkdir(new.dir, 0o700), shutil.copy(f"{TMP}/primary.key", new.dir)
code, out = new.tool("restore", "--from", f"{TMP}/backup", "--force", "--peers", depot.addr)
assert code == 0, out
depot.stop()
new.primary()
thief.args = ["follower", "--primary", new.addr, "--token-file", f"{TMP}/ship.token"]
got = thief.start().reaches(put(new, "k", "after the revocation"), 8)
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
