"""The survivor of a lost majority has no room to fetch the commits that a follower holds. Its restore goes on
without them, and exits 0. It must exit 4, and keep them all once there is room.
CONTROL=1 leaves the disk its room.
"""
import os

import faults

faults.own_mounts()

from group_rig import Group  # noqa: E402
from rig import Node, finish, until  # noqa: E402

disk = faults.Disk("disk", 200)
group = Group(2)
survivor, depot = Node("survivor", disk.root), Node("depot").follower(group.addrs)
group.enlist(survivor)
assert group.whole() and depot.reaches(1, 20)
assert until(lambda: os.path.exists(f"{survivor.dir}/fleet"), 10)
survivor.stop()
for i in range(30):
    last = faults.put(group.primary(), f"v{i}", os.urandom(1 << 20))
assert depot.reaches(last, 60)
for member in group.members:
    member.kill()

restore = ["restore", "--force", "--patience", "3s", "--peers", depot.addr]
if not faults.CONTROL:
    room = os.statvfs(disk.root)
    faults.sh("fallocate", "-l", room.f_bavail * room.f_frsize - (8 << 20), f"{disk.root}/filler")
    code, said = survivor.tool(*restore)
    if code != 4:
        finish(False, f"on the full disk it exits {code}: {said}")
    os.remove(f"{disk.root}/filler")
code, said = survivor.tool(*restore)
finish(code == 0 and f"to version {last}," in said, f"the follower holds {last}. {said}")
