"""On a full XFS disk a node gives up its seal at one start, and at the next it exits for want of a new one.

A primary and a follower have their data and state directories on one XFS disk, which another program keeps
full. Each is stopped and started four times, and must serve reads each time. Needs xfsprogs.
CONTROL=1 leaves the disk its room.
"""
import atexit
import os
import subprocess

import faults

faults.own_mounts()

from rig import TMP, Node, finish  # noqa: E402

root = f"{TMP}/disk"
os.mkdir(root)
faults.sh("truncate", "-s", "320M", f"{root}.img")
faults.sh("mkfs.xfs", "-q", f"{root}.img")
faults.sh("mount", "-o", "loop", f"{root}.img", root)
atexit.register(lambda: subprocess.run(["umount", "-l", root]))
filler = open(f"{root}/filler", "ab", 0)


def fill():
    for size in () if faults.CONTROL else (1 << 20, 4096):
        try:
            while filler.write(bytes(size)):
                pass
        except OSError:
            pass


primary = Node("primary", root).init().primary()
follower = Node("follower", root).follower(primary.addr)
assert follower.reaches(faults.put(primary, "k", "v"), 20)
served = {primary: [], follower: []}
for _ in range(4):
    for node in served:
        fill()
        node.stop()
        fill()
        served[node].append(isinstance(faults.read(node.start(), "k", 3), list))
finish(
    all(map(all, served.values())),
    "; ".join(f"{node.name} served {starts}: {node.tail(1)}" for node, starts in served.items()),
)
