"""A primary is moved to a new machine, by a copy of its directory and `restore`. There it is archived, and
after the last point a stolen ship's token is revoked. The new machine is lost, so the archive is restored on
the first one, which still has its state directory.

That directory is older than the archive, so it cannot know the later revocations. The revoked token must get
nothing until an operator confirms the tokens.
CONTROL=1 restores with an empty state directory.
"""
import os
import shutil

from archive_rig import archived
from command_rig import at, background, commit, do, value
from faults import CONTROL, sh
from rig import TMP, Node, finish

first, second, archive = Node("first").init().primary(), Node("second"), f"{TMP}/archive"
commit(first, "PUT", "k", "at first")
do("token", "issue", "aurora", "--address", at(first), "--output", f"{TMP}/aurora.token")
first.stop()
sh("cp", "-a", first.dir, second.dir), shutil.rmtree(first.dir)
do("restore", second.dir, "--state-dir", second.state, "--patience", "1s")
version = commit(second.primary(), "PUT", "k", "after the move")
archiver = background("archiver", "archive", at(second), archive, "--every", "200ms")
assert archived(archive, version)
archiver.stop()
do("token", "revoke", "aurora", "--address", at(second))
second.kill()

if CONTROL:
    shutil.rmtree(first.state)
os.mkdir(first.dir, 0o700), shutil.copy(f"{TMP}/primary.key", first.dir)
said = do("restore", first.dir, "--state-dir", first.state, "--from", archive, "--force", "--patience", "1s")
version = commit(first.start(), "PUT", "k", "after the revocation")
thief = Node("thief")
thief.args = ["follower", "--primary", first.addr, "--token-file", f"{TMP}/aurora.token"]
fed = thief.start().reaches(version, 8)
finish(
    not fed,
    f"the revoked follower reads {value(thief, 'k')[:60]}; restore spoke of revocations: {'revo' in said}",
)
