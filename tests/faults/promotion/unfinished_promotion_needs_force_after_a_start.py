"""A promotion that a full disk ended cannot be repeated without --abandon, once the node has been started.

`promote` exits 4, and the manual's next line starts the node as a primary all the same. It answers FENCED and
advises `promote`. With room again, and the only other follower running, `promote` must pass. CONTROL=1 leaves
out that start.
"""
import os
import time

import faults

faults.own_mounts()

from rig import TMP, Node, finish  # noqa: E402


def fill_the_disk(left):
    with open(f"{disk.root}/other", "wb", 0) as other:
        for size in (1 << 20, 1 << 10):
            try:
                while True:
                    os.posix_fallocate(other.fileno(), os.fstat(other.fileno()).st_size, size)
            except OSError:
                pass
        other.truncate(os.fstat(other.fileno()).st_size - left)


primary = Node("primary").init().primary()
disk = faults.Disk("disk", 64)
standby = Node("standby", disk.root)
standby.state = f"{TMP}/standby.state"
standby.follower(primary.addr)
depot = Node("depot").follower(f"{primary.addr},{standby.addr}")
for i in range(20):
    version = faults.put(primary, f"k{i}", os.urandom(100_000))
assert standby.reaches(version, 20) and depot.reaches(version, 20)
time.sleep(1.5)
primary.kill()
time.sleep(1.5)
standby.kill()
fill_the_disk(500 << 10)
code, said = faults.promote(standby)
assert code == 4, said
os.remove(f"{disk.root}/other")
if not faults.CONTROL:
    print(faults.read(standby.primary(), "k0", 2))
code, said = faults.promote(standby)
finish(code == 0, f"the second promote exited {code}: {said}")
