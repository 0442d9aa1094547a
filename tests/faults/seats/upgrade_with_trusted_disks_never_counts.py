"""Three members of 0.4.0 run with etcd and `--trust-disk`, and each has restarted once. They are upgraded as
the changelog says: each restarts without that option, and then they go one at a time, with `tidemark group
wait` after each.

That command must end, whichever member it asks. TIDEMARK_0_4 names that release.

With CONTROL=1 they never had `--trust-disk`.
"""
import os

import rig
from command_rig import at
from faults import CONTROL
from group_rig import Group, command
from pair_rig import Ledger, must

group, ledger = Group(0), Ledger()
nodes = [rig.Node(f"m{number}") for number in (1, 2, 3)]
for node in nodes:
    node.program = [os.environ["TIDEMARK_0_4"]]
nodes[0].init()
for node in nodes:
    group.enlist(node, *([] if CONTROL else ["--trust-disk"]))
assert group.whole()
for node in nodes:
    node.stop(), node.start()
    assert group.whole()
for node in nodes:
    node.stop(), group.enlist(node)
    assert group.whole()

for node in [*group.standbys(), group.primary()]:
    ledger.commit(group.primary(), 20)
    node.stop()
    node.program = []
    code, said = command("group", "wait", at(group.enlist(node)), "--patience", "20s")
    must(code == 0, f"after the upgrade of {node.name}, `group wait` exits {code}: {said.splitlines()[-1]}")
ledger.is_held_by(group.primary())
rig.finish(True, "every member counts after each step")
