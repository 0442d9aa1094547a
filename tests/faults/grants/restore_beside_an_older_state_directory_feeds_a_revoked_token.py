"""A primary of 0.2.0 takes a backup and then revokes a token. That release kept revocations only in DIR. The
data disk dies, and the operator installs this release and restores the backup, with the primary's own state
directory.

Neither the backup nor that directory can tell of the revocation, so the revoked token must get nothing until
an operator confirms the tokens. TIDEMARK_PREVIOUS names 0.2.0.
CONTROL=1 begins with 0.3.0, named by TIDEMARK_0_3.
"""
import os
import shutil

from faults import CONTROL, put, read, sh
from rig import TMP, Node, finish

OLD = os.environ["TIDEMARK_0_3" if CONTROL else "TIDEMARK_PREVIOUS"]
primary = Node("primary")
primary.program, address = [OLD], f"127.0.0.1:{primary.port}"
put(primary.init().primary(), "k", "before")
sh(OLD, "token", "issue", "aurora", "--address", address, "--output", f"{TMP}/aurora.token")
sh(OLD, "backup", address, f"{TMP}/backup")
sh(OLD, "token", "revoke", "aurora", "--address", address)
primary.kill()
shutil.rmtree(primary.dir), os.mkdir(primary.dir, 0o700), shutil.copy(f"{TMP}/primary.key", primary.dir)

primary.program = []
code, said = primary.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
assert code == 0, said
read(primary.start(), "k")
thief = Node("thief")
thief.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/aurora.token"]
got = thief.start().reaches(put(primary, "k", "after the revocation"), 8)
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
