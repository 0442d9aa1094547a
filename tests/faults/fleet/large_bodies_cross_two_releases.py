"""Each release has a relay, with a ship of each release below it. All start empty, and later miss the same
commits, so sources would share bodies that are large enough to be packed in columns, which 0.5.0 cannot
unpack. None may refuse a transfer. CONTROL=1 runs only this release.
"""
import json
import random

import rig
from faults import CONTROL
from previous import PREVIOUS
from rig import BIN, Node, finish

RELEASES = {"new": BIN, "old": BIN if CONTROL else PREVIOUS}


def load(tag):
    draw = random.Random(tag)
    for commit in range(40):
        words = []
        for row in range(1000):
            record = {name: draw.randrange(10**6) for name in draw.sample("abcdefghijkl", 8)}
            words += ["PUT", f"{tag}/{commit:02}{row:03}", json.dumps(record)]
        version = primary.call("COMMIT", "ID", f"{tag}{commit}", "SINCE", 1, *words)
        assert isinstance(version, int), version
    return version


def follower(name, release, source):
    rig.BIN = RELEASES[release]
    return Node(name).follower(primary.addr, "--source", source.addr)


def faults_at(version):
    late = [node.name for node in nodes if not node.reaches(version, 60)]
    refusing = [node.name for node in nodes if node.status()["transfers_refused"]]
    return [f"{name} is late" for name in late] + [f"{name} refused a transfer" for name in refusing]


primary = Node("primary").init().primary()
loaded = load("a")
relays = [follower(f"{release}-relay", release, primary) for release in RELEASES]
nodes = relays + [
    follower(f"{release}-below-{relay.name}", release, relay) for relay in relays for release in RELEASES
]
wrong = faults_at(loaded)
for node in nodes:
    node.stop()
missed = load("b")
for node in nodes:
    node.start()
wrong += faults_at(missed)
if len({node.status()["root_hash"] for node in [primary, *nodes]}) != 1:
    wrong.append("the roots differ")
finish(not wrong, "; ".join(wrong) or "all six loaded and returned")
