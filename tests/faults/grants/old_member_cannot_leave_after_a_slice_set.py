"""A group of three is being upgraded from 0.5.0, and its primary, already upgraded, sets a slice. The two
upgraded members are then lost. "A majority is gone" must work on the survivor, which still has 0.5.0.

CONTROL=1 sets the slice before the upgrade.
"""
from command_rig import at, commit, do
from ship_rig import set_slice
from faults import CONTROL
from group_rig import Pair
from previous import PREVIOUS
from rig import Node, finish

nodes = [Node(f"m{n}") for n in (1, 2, 3)]
for node in nodes:
    node.program = [PREVIOUS]
nodes[0].init()
group = Pair(nodes=nodes)
last, others = group.primary(), group.standbys()
if CONTROL:
    set_slice(last, "aurora", "own/")
for node in others:
    node.stop()
    node.program = []
    node.start()
    assert group.whole()
do("switchover", at(last))
assert group.whole() and group.primary() is not last
if not CONTROL:
    set_slice(group.primary(), "aurora", "own/")
assert last.reaches(commit(group.primary(), "PUT", "own/1", "cargo"), 30)
for node in others:
    node.kill()
last.stop()
code, said = last.tool("restore", "--force", "--patience", "1s")
last.program = []
if code:
    print("with this release:", last.tool("restore", "--force", "--patience", "1s"))
finish(code == 0, f"restore --force gives exit {code}: {said.splitlines()[-1]}")
