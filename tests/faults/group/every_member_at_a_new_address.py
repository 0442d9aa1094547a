"""A group is stopped, and every member starts again with its disks at a new fleet address, as containers do.
etcd is up and each member reaches it. The group should go on. CONTROL=1 keeps one member's address.
"""
import os

from group_rig import Group
from rig import finish, free_port

group = Group()
group.primary().call("COMMIT", "PUT", "cargo", "aboard")
for member in group.standbys() + [group.primary()]:
    member.stop()
for member in group.members[1 if os.environ.get("CONTROL") else 0 :]:
    member.addr = f"127.0.0.1:{free_port()}"
for member in group.members:
    member.start()
primary = group.primary(30)
group.describe()
finish(
    bool(primary),
    "the group goes on" if primary else "no primary 30 s after all three started with their disks",
)
