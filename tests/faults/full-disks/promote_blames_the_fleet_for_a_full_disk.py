"""`promote` cannot catch up because its own disk is full. It exits 6, and advises starting followers or
--force, which abandons commits. It must exit 4, and succeed once there is room.
CONTROL=1 leaves the disk its room.
"""
import os

import faults

faults.own_mounts()

from rig import Node, finish  # noqa: E402

disk = faults.Disk("disk", 100)
primary = Node("primary").init().primary()
heir, depot = Node("heir", disk.root).follower(primary.addr), Node("depot").follower(primary.addr)
assert heir.reaches(faults.put(primary, "k", "old"), 20)
heir.stop()
for i in range(30):
    faults.put(primary, f"v{i}", os.urandom(1 << 20))
last = faults.put(primary, "k", "new")
assert depot.reaches(last, 60)
primary.stop()

code, said = 4, ""
if not faults.CONTROL:
    room = os.statvfs(disk.root)
    faults.sh("fallocate", "-l", room.f_bavail * room.f_frsize - (8 << 20), f"{disk.root}/filler")
    code, said = faults.promote(heir, "--peers", depot.addr)
    os.remove(f"{disk.root}/filler")
again, said_again = faults.promote(heir, "--peers", depot.addr)
print(said, said_again, sep="\n")
finish(
    (code, again) == (4, 0) and f"at version {last}." in said_again,
    f"on the full disk it exits {code}, and with room {again}",
)
