"""A group that uses etcd is ended as the manual says: one member goes on alone, and is dissolved
and runs as a single primary. Later the operator sets the group up again, with the same options.

"An existing primary can be the first member", so it must take commits again. It may instead exit, or say in
its status, that etcd holds an earlier group of that name.

With CONTROL=1 the operator first deletes the group's key from etcd, which the manual asks for only when a
majority is gone.
"""
import rig
from faults import CONTROL, put, read
from group_rig import Group, dissolve

group = Group(size=2)
m1, m2 = group.members
put(m1, "cargo/1", "steel")
dissolve(m1, m2)
read(m1.primary(), "cargo/1", 20)
put(m1, "cargo/2", "grain")
m1.stop()

if CONTROL:
    assert group.etcd.ctl("del", "/tidemark/north")[0] == 0
group.enlist(m1)
founded = group.primary(30, among=[m1])
reason = m1.status().get("state_reason", "") if m1.proc.poll() is None else m1.tail()
rig.finish(
    bool(founded) or "etcd" in reason,
    "the primary founds the group again"
    if founded
    else f"after 30 s the only primary serves nothing, and says: {reason}",
)
