"""`restore --force` is run on a member, but the other two come back and go on. The member is told to empty
its directory, and does. It should rejoin and serve reads. CONTROL=1 leaves the restore out.
"""
import os
import shutil

from group_rig import Group
from rig import finish

group = Group()
primary, member = group.primary(), group.standbys()[0]
version = primary.call("COMMIT", "PUT", "cargo", "aboard")
member.stop()
if not os.environ.get("CONTROL"):
    assert member.tool("restore", "--force")[0] == 0
shutil.rmtree(member.dir)
member.start()
group.whole(20)
group.describe()
print([(row["name"], row["counts"]) for row in primary.status()["members"]])
read = member.call("READ", "cargo")
finish(isinstance(read, list), f"after 20 s it answers {read}")
