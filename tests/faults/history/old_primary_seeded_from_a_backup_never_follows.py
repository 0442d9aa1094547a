"""After a promotion, the old primary's machine is brought back as a follower. Its data directory is emptied
and seeded from a backup of the new primary, as in docs/operations.md. Its state directory stays.

`restore` says that it "catches up when it has a link", and so it must, after a restart at the latest.
CONTROL=1 empties the state directory too.
"""
import shutil

from command_rig import at, run, set_all
from faults import CONTROL, promote
from rig import TMP, Node, finish

old = Node("old").init().primary()
heir = Node("heir").follower(old.addr)
assert heir.reaches(set_all(old, "booking/", 10, "first"), 20)
old.kill()
assert promote(heir)[0] == 0
set_all(heir.primary(), "booking/", 10, "second")
assert run("backup", at(heir), f"{TMP}/backup")[0] == 0

for directory in [old.dir] + [old.state] * CONTROL:
    shutil.rmtree(directory)
assert run("restore", old.dir, "--state-dir", old.state, "--from", f"{TMP}/backup")[0] == 0
old.relays = False
old.follower(heir.addr)
version = set_all(heir, "booking/", 10, "third")
if not old.reaches(version, 20):
    old.stop()
    old.start().reaches(version, 20)
status = old.status()
finish(
    status["version"] >= version,
    f"the primary has version {version}, and the seeded follower {status['version']};"
    f" it is {status['state']} "
    f"({status.get('state_reason')})",
)
