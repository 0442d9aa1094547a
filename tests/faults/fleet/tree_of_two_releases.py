"""A chain of relays alternates between this release and 0.5.0, below a primary of either. Under load all must
load, follow and return by delta, appear in the primary's status, and keep their links.
CONTROL=1 runs only this one.
"""
import json
import os
import time
from pathlib import Path

import rig
from faults import CONTROL
from previous import PREVIOUS
from rig import BIN, Node, finish, until

OLD, wrong = BIN if CONTROL else PREVIOUS, []


def states(primary):
    return [row["state"] for row in json.loads(primary.call("STATUS", "FLEET"))["fleet"]]


def load(primary, tag, since):
    for n in range(100):
        version = primary.call("COMMIT", "ID", f"{tag}{n}", *since, "PUT", f"{tag}/{n}", os.urandom(2000))
        assert isinstance(version, int), version
        time.sleep(0.02)
    return version


for turn, releases in enumerate([(BIN, OLD), (OLD, BIN)]):
    rig.BIN = releases[0]
    primary = Node(f"primary{turn}").init().primary()
    chain, since = [primary], ["SINCE", 1]
    for depth in range(1, 4):
        rig.BIN = releases[depth % 2]
        chain.append(Node(f"relay{turn}-{depth}").follower(primary.addr, "--source", chain[-1].addr))
    leaf = chain[-1]
    assert leaf.reaches(load(primary, "a", since), 30)
    leaf.stop()
    missed = load(primary, "b", since)
    assert leaf.start().reaches(missed, 30)
    if not until(lambda: states(primary) == ["in_step"] * 3, 30):
        wrong.append(f"{primary.name} shows {states(primary)}")
    if leaf.status()["snapshots_applied"] or len({node.status()["root_hash"] for node in chain}) != 1:
        wrong.append(f"{leaf.name} did not go on by delta")
    for node in chain:
        log = Path(node.log).read_text()
        if any(words in log for words in ("frame", "closed the fleet link", "list of")):
            wrong.append(f"{node.name} logged {log}")
    for node in chain:
        node.kill()
finish(not wrong, "; ".join(wrong) or "both trees followed")
