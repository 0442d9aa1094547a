"""A primary is restored under a fast clock, unheard, takes a commit, and is lost. A follower is promoted and
takes one too. When the first returns, no follower may give up either commit. Once the operator has chosen the
successor's history with `restore --force`, all must follow that. CONTROL=1 leaves the clock right, which must
make no difference.
"""
import time

from faults import CONTROL, put, read
from rig import Node, finish, until
from rival_rig import rivals

depot = Node("depot")


def commit_for_the_depot(old):
    read(old.start(), "k", 30)
    assert depot.follower(old.addr).reaches(put(old, "k", "of the old"), 30)
    depot.stop()


old, heir, ship = rivals(commit_for_the_depot, "+0" if CONTROL else "+1h")
old.start(), depot.follower(f"{old.addr},{heir.addr}")
fenced = until(lambda: old.status()["state"] == heir.status()["state"] == "fenced", 60)
time.sleep(3)
kept = [read(node, "k", 30)[2][0] for node in (depot, ship)]
if not fenced or kept != [b"of the old", b"of the heir"]:
    finish(False, f"both are fenced: {fenced}; the depot and the ship read {kept}")

for node in (old, heir, depot):
    node.stop()
assert heir.tool("restore", "--force", "--patience", "1s")[0] == 0
read(heir.start(), "k", 30), depot.start()
version = put(heir, "later", "v")
chosen = [node.reaches(version, 60) and read(node, "k")[2][0] for node in (depot, ship)]
finish(chosen == [b"of the heir"] * 2, f"after the operator's choice they read {chosen}")
