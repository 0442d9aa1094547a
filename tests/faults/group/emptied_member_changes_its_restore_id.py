"""A group is made as the manual says, with a stopped follower's directory as one member. While that one is
the primary, another member's directory is emptied. Nothing is restored or abandoned, so its restore id
should stay. CONTROL=1 leaves the founder as the primary.
"""
import shutil

from faults import CONTROL, put, read
from group_rig import Group, command
from rig import Node, finish

m1 = Node("m1").init().primary()
read(m1, "cargo")
m2 = Node("m2").follower(m1.addr)
assert m2.reaches(put(m1, "cargo", "aboard"), 10)
m2.stop()
m1.stop()
group = Group(size=0)
group.enlist(m1)
group.enlist(m2)
m3 = group.enlist(Node("m3"))
assert group.whole()
before = read(m3, "cargo")
if not CONTROL:
    assert command("switchover", f"127.0.0.1:{m1.port}", "--to", "m2")[0] == 0
m3.stop()
shutil.rmtree(m3.dir)
m3.start()
after = read(m3, "cargo", 20)
assert isinstance(after, list), after
finish(after[1] == before[1], f"version and restore id were {before[:2]}, and are {after[:2]}")
