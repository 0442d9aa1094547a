"""A group takes a commit with an ID and no SINCE. A backup is taken from a standby, or with HOW=switchover
from the primary after a switchover. The group is lost and the backup restored. The resend must get the first
answer. CONTROL=1 takes the backup from the primary that took the commit.
"""
import os
import shutil
import time

from faults import CONTROL, put, read
from group_rig import Group, command
from rig import TMP, Node, finish

group, heir = Group(), Node("heir")
p, standby = group.primary(), group.standbys()[0]
booking = ["COMMIT", "ID", "booking-1", "PUT", "k", "loaded"]
first = p.call(*booking)
assert standby.reaches(put(p, "k", "delivered"), 20)
time.sleep(3)
if os.environ.get("HOW") == "switchover" and not CONTROL:
    assert command("switchover", f"127.0.0.1:{p.port}", "--to", standby.name)[0] == 0
    assert group.whole() and group.primary() is standby
assert command("backup", f"127.0.0.1:{(p if CONTROL else standby).port}", f"{TMP}/backup")[0] == 0
for member in group.members:
    member.kill()
os.mkdir(heir.dir)
shutil.copy(f"{TMP}/primary.key", heir.dir)
assert heir.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(heir.primary(), "k")
second = heir.call(*booking)
value = read(heir, "k")[2]
finish(second == first and value == [b"delivered"], f"it got {first}, then {second}; the key is {value}")
