"""A pair is half upgraded from 0.5.0, either way round. Its standby returns after more commits than the
primary keeps, so it takes a copy, while commits with IDs go on. It then takes over.

It must have every key, and answer every resend as the first time.
"""
import os
import shutil

import rig
from group_rig import Pair, takeover
from pair_rig import must, upgrade
from previous import PREVIOUS


def book(node, number, since):
    return node.call("COMMIT", "ID", number, "SINCE", since, "PUT", f"booking/{number}", number)


for upgraded in "primary", "standby":
    nodes = [rig.Node(f"{upgraded}-{number}") for number in (1, 2)]
    for node in nodes:
        node.program = [PREVIOUS]
    pair = Pair(nodes=[nodes[0].init(), nodes[1]])
    upgrade(pair.primary() if upgraded == "primary" else pair.standbys()[0])
    assert pair.whole(60), pair.describe()
    new, old = sorted(nodes, key=lambda node: bool(node.program))
    primary, standby = (new, old) if upgraded == "primary" else (old, new)
    standby.kill()
    assert takeover(primary)[0] == 0
    for number in range(100):
        since = primary.call("COMMIT", "PUT", f"scan/{number % 20}", os.urandom(1_000_000))
    versions = [book(primary, number, since) for number in range(50)]
    standby.start()
    versions += [book(primary, number, since) for number in range(50, 500)]
    must(pair.whole(90), f"with the {upgraded} upgraded, the pair does not become whole")
    must("took version" in open(standby.log).read().rpartition("feeding followers")[2], "it took no copy")
    scans = [primary.call("GET", f"scan/{number}") for number in range(20)]
    primary.kill()
    assert takeover(standby)[0] == 0
    must([standby.call("GET", f"scan/{number}") for number in range(20)] == scans, "a scan differs")
    must([book(standby, number, since) for number in range(500)] == versions, "a resend differs")
    for node in nodes:
        node.kill()
        shutil.rmtree(node.dir)
rig.finish(True, "the copy was whole both ways round")
