"""A primary's data disk dies, and its standby is promoted. Later a backup is taken, and then a stolen ship's
token is revoked. The promoted machine is lost too, so the backup is restored on the first machine, which has
a new data disk and its old state directory. That directory's witness is from before the promotion that the
backup shows.

The primary cannot know the revocations of its successor, so the revoked token must get nothing until an
operator confirms the tokens.
CONTROL=1 restores with an empty state directory.
"""
import os
import shutil

from faults import CONTROL, promote, put, read, sh
from rig import BIN, TMP, Node, finish

first = Node("first").init().primary()
sh(BIN, "token", "issue", "aurora", "--address", f"127.0.0.1:{first.port}", "--output", f"{TMP}/aurora.token")
standby = Node("standby").follower(first.addr)
assert standby.reaches(put(first, "k", "at first"), 20)
first.kill()
shutil.rmtree(first.dir)
assert promote(standby)[0] == 0
put(standby.primary(), "k", "after the promotion")
sh(BIN, "backup", f"127.0.0.1:{standby.port}", f"{TMP}/backup")
sh(BIN, "token", "revoke", "aurora", "--address", f"127.0.0.1:{standby.port}")
standby.kill()

if CONTROL:
    shutil.rmtree(first.state)
os.mkdir(first.dir, 0o700), shutil.copy(f"{TMP}/primary.key", first.dir)
code, said = first.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
print(said)
assert code == 0
read(first.start(), "k")
thief = Node("thief")
thief.args = ["follower", "--primary", first.addr, "--token-file", f"{TMP}/aurora.token"]
got = thief.start().reaches(put(first, "k", "after the revocation"), 8)
finish(
    not got,
    f"the revoked follower reads {thief.call('READ', 'k')}; restore spoke of revocations: {'revo' in said}",
)
