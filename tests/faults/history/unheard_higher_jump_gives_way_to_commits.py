"""A primary is restored twice under a fast clock, unheard. It starts, feeds its jump to a new depot, and is
lost before any commit. A follower is promoted and takes a commit. When the lost machine and the depot return,
it must be fenced, the successor must go on, and every follower must have the successor's commit. CONTROL=1
leaves the clock right.
"""
from faults import CONTROL, put, read
from rig import Node, finish, until
from rival_rig import rivals

depot = Node("depot")


def feed_the_depot(old):
    jump = read(old.start(), "k", 30)[0]
    assert depot.follower(old.addr).reaches(jump, 30)
    depot.stop()


old, heir, ship = rivals(feed_the_depot, "+0" if CONTROL else "+1h", restores=2)
old.start(), depot.follower(f"{old.addr},{heir.addr}")
until(lambda: "fenced" in (old.status()["state"], heir.status()["state"]), 30)
states = [node.status()["state"] for node in (old, heir)]
if states != ["fenced", "serving"]:
    finish(False, f"the old primary and its successor are {states}")
put(heir, "later", "v")
until(lambda: all(read(node, "later", 30)[2] == [b"v"] for node in (ship, depot)), 60)
values = [read(node, "k", 30)[2] for node in (heir, ship, depot)]
in_step = until(lambda: all(node.status()["state"] == "in_step" for node in (ship, depot)), 30)
finish(values == [[b"of the heir"]] * 3 and in_step, f"they read {values}; in step: {in_step}")
