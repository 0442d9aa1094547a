"""Three members of 0.5.0 run with etcd, and each has restarted once. They are upgraded as the changelog says:
one at a time, with `tidemark group wait` after each. That command must end, whichever member it asks.
"""
import rig
from command_rig import at
from group_rig import Group, command
from pair_rig import Ledger, must
from previous import PREVIOUS

group, ledger = Group(0), Ledger()
nodes = [rig.Node(f"m{number}") for number in (1, 2, 3)]
for node in nodes:
    node.program = [PREVIOUS]
nodes[0].init()
for node in nodes:
    group.enlist(node)
assert group.whole()
for node in nodes:
    node.stop(), node.start()
    assert group.whole()

for node in [*group.standbys(), group.primary()]:
    ledger.commit(group.primary(), 20)
    node.stop()
    node.program = []
    code, said = command("group", "wait", at(group.enlist(node)), "--patience", "20s")
    must(code == 0, f"after the upgrade of {node.name}, `group wait` exits {code}: {said.splitlines()[-1]}")
ledger.is_held_by(group.primary())
rig.finish(True, "every member counts after each step")
