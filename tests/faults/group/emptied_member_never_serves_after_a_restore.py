"""`restore --force` is run on a member, but the other two come back and go on. The member is told to empty
its directory, and does. It should rejoin and serve reads. CONTROL=1 leaves the restore out.
"""
import os
import shutil
import signal

from group_rig import Group
from rig import finish

group = Group()
primary, member = group.primary(), group.standbys()[0]
version = primary.call("COMMIT", "PUT", "cargo", "aboard")
member.stop()
if not os.environ.get("CONTROL"):
    others = [each.proc for each in group.members if each is not member]
    for other in others:
        other.send_signal(signal.SIGSTOP)
    assert member.tool("restore", "--force", "--patience", "1s")[0] == 0
    for other in others:
        other.send_signal(signal.SIGCONT)
shutil.rmtree(member.dir)
member.start()
group.whole(20)
group.describe()
print([(row["name"], row["counts"]) for row in primary.status()["members"]])
read = member.call("READ", "cargo")
finish(isinstance(read, list), f"after 20 s it answers {read}")
