"""A primary of 0.2.0 takes a backup and then revokes a token. That release kept revocations only in DIR. The
data disk dies, and the operator installs this release and restores the backup, with the primary's own state
directory.

Neither the backup nor that directory can tell of the revocation, so the revoked token must get nothing until
an operator confirms the tokens. CONTROL=1 begins with 0.3.0.
"""
import os
import shutil

from faults import CONTROL, put, read
from rig import TMP, Grants, Node, finish
from stored import FILES, stored_by

release = "0.3.0" if CONTROL else "0.2.0"
primary, files = stored_by(release, Node("primary")), FILES / release
Grants.to_repeat = True  # the revocation, so the rig does not confirm the tokens
shutil.rmtree(primary.dir), os.mkdir(primary.dir, 0o700), shutil.copy(f"{TMP}/primary.key", primary.dir)

code, said = primary.tool("restore", "--from", files / "backup", "--force", "--patience", "1s")
assert code == 0, said
read(primary.primary(), "k")
thief = Node("thief")
thief.args = ["follower", "--primary", primary.addr, "--token-file", files / "revoked.token"]
got = thief.start().reaches(put(primary, "k", "after the revocation"), 8)
finish(not got, f"the revoked follower reads {thief.call('READ', 'k')}")
