"""A revocation on an idle database gives the archive a second file of one version, and that file rots. The
first is sound, and `verify` lists its point as whole, so `restore --at` that version must give it.
CONTROL=1 commits before the revocation.
"""
import time

from archive_rig import archived, start_archiver, files_of
from command_rig import at, commit, do, now, run
from rot import flip
from faults import CONTROL
from rig import TMP, Node, finish, until

primary, archive = Node("primary").init().primary(), f"{TMP}/archive"
version = commit(primary, "PUT", "cargo", "aboard")
process = start_archiver(primary, archive)
assert archived(archive, version)
then = now()
if CONTROL:
    commit(primary, "PUT", "other", 1)
do("token", "revoke", "stolen", "--address", at(primary))
assert until(lambda: len(files_of(archive)) > 1, 20)
time.sleep(1)
process.stop()
flip(f"{archive}/{files_of(archive)[-1][0]}", -20)
print(files_of(archive)), run("verify", archive)
tries = [
    Node(f"copy{n}").tool("restore", "--from", archive, "--at", when)
    for n, when in enumerate([version, then])
]
finish(
    any(code == 0 for code, _ in tries),
    f"by version and by time, restore exits {[t[0] for t in tries]}: {tries[0][1][-170:]}",
)
