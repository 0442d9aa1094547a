"""A database outgrows its followers' disks, and the operator deletes the data on the primary.

Each must move to the version that fits. There are six, since it depends on how the last blocks fall.
CONTROL=1 stops the growth before the disks are full.
"""
from faults import CONTROL, own_mounts, put, sh

own_mounts()
import atexit
import os
import subprocess
import time

from rig import TMP, Node, finish, until

p = Node("p").init().primary()
followers = []
for mb in range(40, 46):
    disk = f"{TMP}/disk{mb}"
    os.mkdir(disk)
    sh("mount", "-t", "tmpfs", "-o", f"size={mb}m", "disk", disk)
    atexit.register(subprocess.run, ["umount", "-l", disk])
    f = Node(f"f{mb}", disk)
    f.state = f"{TMP}/f{mb}.state"
    followers.append(f.follower(p.addr, "--source", p.addr))


def behind(version, seconds):
    def late():
        return [f for f in followers if f.status()["version"] < version]

    until(lambda: not late(), seconds)
    return late()


assert not behind(put(p, "cargo", 0), 20)
for batch in range(100 if CONTROL else 300):
    p.call("COMMIT", *[word for n in range(200) for word in ("PUT", f"k{batch:05}{n:05}", os.urandom(1000))])
    time.sleep(0.03)
assert CONTROL or until(lambda: all(f.status()["state"] == "no_space" for f in followers), 20)
time.sleep(3)

assert isinstance(p.call("COMMIT", "DELRANGE", "k", "l"), int)
fits = put(p, "cargo", 1)
stuck = behind(fits, 25)
for f in stuck:
    f.stop()
    f.start()
finish(
    not stuck,
    f"{len(stuck)} of 6 followers lack the version that fits after 25 s, and {len(behind(fits, 10))} after a"
    " restart",
)
