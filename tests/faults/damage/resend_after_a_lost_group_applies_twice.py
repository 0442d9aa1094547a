"""Every member of a group is lost, and its follower is promoted. A commit with an ID and no SINCE that the
follower has must get its first answer. CONTROL=1 resends it to the group.
"""
from faults import CONTROL, promote, put, read
from group_rig import Group
from rig import Node, finish

group = Group()
primary = group.primary()
heir = Node("heir").follower(primary.addr)
load = ["COMMIT", "ID", "a", "PUT", "k", "loaded"]
first = primary.call(*load)
assert heir.reaches(put(primary, "k", "delivered"), 20)
if not CONTROL:
    for member in group.members:
        member.kill()
    assert promote(heir, "--force")[0] == 0
    read(primary := heir.primary(), "k")
second = primary.call(*load)
value = read(primary, "k")[2][0]
finish(second == first and value == b"delivered", f"it got {first}, then {second}; its key is now {value}")
