"""A group of three is stopped cleanly, each member's directory is renamed, and the members are started on the
new paths with the same state directories. A witness follows a moved directory, so the group should go on.
CONTROL=1 leaves the directories where they are.
"""
import os

from group_rig import Group
from rig import finish

group = Group()
version = group.primary().call("COMMIT", "PUT", "cargo", "aboard")
for member in group.standbys() + [group.primary()]:
    member.stop()
for member in group.members:
    if not os.environ.get("CONTROL"):
        os.rename(member.dir, member.dir + "-moved")
        member.dir += "-moved"
    member.start()
primary = group.primary(20)
group.describe()
print(
    "".join(line for line in open(group.members[0].log) if "moved" in line or "joins again" in line), end=""
)
if not primary and not os.environ.get("CONTROL"):
    for member in group.members:
        member.stop()
        os.rename(member.dir, member.dir.removesuffix("-moved"))
        member.dir = member.dir.removesuffix("-moved")
        member.start()
    print("after moving them back:", "a primary" if group.primary(10) else "still no primary")
reply = primary and primary.call("READ", "cargo")
finish(
    bool(primary) and reply[2] == [b"aboard"],
    (
        f"the primary reads {reply}"
        if primary
        else "no primary 20 s after all three members started on whole disks"
    ),
)
