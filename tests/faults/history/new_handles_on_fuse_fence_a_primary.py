"""A lone primary's directories are on FUSE (bindfs), and it stops cleanly. Nothing is copied. Then either the
volume is mounted again and another program looks at a few files of its own first, or the kernel drops the
files that nobody holds from its cache. It must serve. CONTROL=1 only restarts it.
"""
import os
import time
from pathlib import Path

from faults import CONTROL, own_mounts, put, read, sh

own_mounts()
from rig import TMP, Node, finish

os.mkdir(source := f"{TMP}/source")
os.mkdir(volume := f"{TMP}/volume")
for number in range(30):
    Path(f"{source}/{number}").touch()
sh("bindfs", source, volume)
wrong = []


def serves(primary, when):
    reply = read(primary.start(), "k", 3)
    if isinstance(reply, list):
        put(primary, "k", "v")
    else:
        wrong.append(f"{when}: {reply[:70]}")
    primary.stop()
    return isinstance(reply, list)


def stopped_primary(name):
    primary = Node(name, volume).init().primary()
    put(primary, "k", "v")
    primary.stop()
    return primary


primary = stopped_primary("evicted")
if not CONTROL:
    held = [seal.open() for seal in Path(primary.state).glob("*.seal")]
    sh("mount", "-i", "-o", "remount", volume)  # empties this volume's cache of names
    time.sleep(0.5)
serves(primary, "after an eviction")
held = None

primary = stopped_primary("remounted")
for looks in (count for each in range(30) for count in (0, each)):
    if not CONTROL:
        sh("umount", volume)
        sh("bindfs", source, volume)
    for number in range(looks):
        os.stat(f"{volume}/{number}")
    if not serves(primary, f"after a new mount and a look at {looks} other files"):
        break
sh("umount", "-l", volume)
finish(not wrong, f"wrong replies: {wrong}")
