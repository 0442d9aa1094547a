"""The state directories of two running members are deleted. Each says that every file has been put back and
asks for a restart, which it gets. The group should go on. CONTROL=1 deletes their data directories instead.
"""
import os
import shutil
import time

from group_rig import Group
from rig import finish, until

group = Group()
primary = group.primary()
primary.call("COMMIT", "PUT", "cargo", "aboard")
victims = [primary, group.standbys()[0]]
time.sleep(1.5)
for member in victims:
    shutil.rmtree(member.dir if os.environ.get("CONTROL") else member.state)
for member in victims:
    assert until(
        lambda: "every file has been put back" in member.status().get("state_reason", ""), 20
    ), member.tail()
    print(
        member.name, "says that every file is back, and has", [name[32:] for name in os.listdir(member.state)]
    )
for member in victims:
    member.stop()
    member.start()
primary = group.primary(20)
group.describe()
finish(
    bool(primary),
    "the group goes on" if primary else "no primary 20 s after the restarts that the status asked for",
)
