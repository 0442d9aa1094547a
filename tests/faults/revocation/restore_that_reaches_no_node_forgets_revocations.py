"""A token is revoked after a backup, and the primary's whole machine is lost. The backup is restored on
another while no node of the fleet can be reached. The revoked token must get nothing.
CONTROL=1 takes the backup after the revocation.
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
code, out = new.tool("restore", "--from", f"{TMP}/backup", "--force")
assert code == 0, out
new.primary()
thief.args = ["follower", "--primary", new.addr, "--token-file", f"{TMP}/ship.token"]
got = thief.start().reaches(put(new, "k", "after the revocation"), 5)
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
