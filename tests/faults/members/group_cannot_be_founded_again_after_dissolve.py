"""A group that uses etcd is ended as the manual says: one member goes on alone, and is dissolved
and runs as a single primary. Later the operator sets the group up again, with the same options.

"An existing primary can be the first member", so it must take commits again. Its status may first name etcd's
key of the earlier group. The group must then be founded, with its data, once that key is deleted.

With CONTROL=1 the operator first deletes the group's key from etcd, which the manual asks for only when a
majority is gone.
"""
import rig
from faults import CONTROL, put, read
from group_rig import Group, command, dissolve
from pair_rig import wipe

group = Group(size=2)
m1, m2 = group.members
put(m1, "cargo/1", "steel")
dissolve(m1, m2)
read(m1.primary(), "cargo/1", 20)
put(m1, "cargo/2", "grain")
m1.stop()

if CONTROL:
    assert group.etcd.ctl("del", "/tidemark/north")[0] == 0
wipe(m2)
group.enlist(m1), group.enlist(m2)
if not (founded := group.primary(15, among=[m1])):
    print(advice := m1.status()["state_reason"])
    assert "/tidemark/north" in advice
    m1.stop()
    print(command("group", "dissolve", m1.dir, "--state-dir", m1.state))
    assert group.etcd.ctl("del", "/tidemark/north")[0] == 0
    m1.start()
    founded = group.primary(30, among=[m1])
if not founded:
    reason = m1.status().get("state_reason", "") if m1.proc.poll() is None else m1.tail()
    rig.finish(False, f"after 30 s the only primary serves nothing, and says: {reason}")
assert group.whole()
assert read(m1, "cargo/1")[2] == [b"steel"] and read(m1, "cargo/2")[2] == [b"grain"]
put(m1, "cargo/3", "tea")
rig.finish(True, "the primary founds the group again")
