"""A group takes a commit with an ID and no SINCE, and is then lost. Its follower is promoted, or with
HOW=backup its backup is restored. The resend must get the first answer. CONTROL=1 has a single primary in
place of the group.
"""
import os
import shutil
import time

from faults import CONTROL, promote, put, read
from group_rig import Group, command
from rig import TMP, Node, finish

members = [Node("p").init().primary()] if CONTROL else Group().members
p, heir = members[0], Node("heir")
restores = os.environ.get("HOW") == "backup"
if not restores:
    heir.follower(",".join(member.addr for member in members))
booking = ["COMMIT", "ID", "booking-1", "PUT", "k", "loaded"]
read(p, "k")
first = p.call(*booking)
last = put(p, "k", "delivered")
assert restores or heir.reaches(last, 20)
time.sleep(3)
assert command("backup", f"127.0.0.1:{p.port}", f"{TMP}/backup")[0] == 0
for member in members:
    member.kill()
if restores:
    os.mkdir(heir.dir)
    shutil.copy(f"{TMP}/primary.key", heir.dir)
    done = heir.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")
else:
    done = promote(heir, "--force")
assert done[0] == 0, done
read(heir.primary(), "k")
second = heir.call(*booking)
value = read(heir, "k")[2]
finish(second == first and value == [b"delivered"], f"it got {first}, then {second}; the key is {value}")
