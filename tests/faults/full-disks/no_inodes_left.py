"""Another program takes all the inodes of a primary's and a follower's disks, and later gives them back.

Commits must get a version or NOSPACE, both nodes must start and serve reads meanwhile, and both must go on by
themselves with nothing lost. CONTROL=1 takes no inodes.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import atexit
import contextlib
import itertools
import os
import shutil
import subprocess

from rig import TMP, Err, Node, finish, until

nodes = []
for name in "pf":
    disk = f"{TMP}/{name}"
    os.mkdir(disk)
    sh("mount", "-t", "tmpfs", "-o", "size=100m,nr_inodes=100", "disk", disk)
    atexit.register(subprocess.run, ["umount", "-l", disk])
    os.mkdir(f"{disk}/other")
    nodes.append(Node(name, disk))
    nodes[-1].state = f"{TMP}/{name}.state"
p, f = nodes
p.init().primary()
assert f.follower(p.addr).reaches(p.call("COMMIT", "PUT", "cargo", "0"), 20)


def take_inodes():
    for node in [] if CONTROL else nodes:
        with contextlib.suppress(OSError):
            for number in itertools.count():
                open(f"{TMP}/{node.name}/other/{number}", "w").close()


def write(number):
    puts = [word for n in range(100) for word in ("PUT", f"k{number}.{n}", os.urandom(1000))]
    return p.call("COMMIT", *puts)


def value(node, key):
    reply = node.call("READ", key)
    return reply[2][0] if isinstance(reply, list) else None


take_inodes()
taken, refusals = [], []
for number in range(300):
    reply = write(number)
    (refusals if isinstance(reply, Err) else taken).append(reply if isinstance(reply, Err) else number)
    if len(refusals) == 3:
        break
assert CONTROL or refusals
for node in (p, f):
    node.kill()
    take_inodes()
    node.start()
reads = [bool(until(lambda: value(node, "cargo") == b"0", 20)) for node in nodes]

for node in nodes:
    shutil.rmtree(f"{TMP}/{node.name}/other")
goes_on = until(lambda: isinstance(write("last"), int), 10, 0.5)
follows = goes_on and f.reaches(p.call("VERSION")[0], 20)
lost = [n for n in taken for node in nodes if not isinstance(value(node, f"k{n}.99"), bytes)]
finish(
    all(why.startswith("NOSPACE") for why in refusals) and all(reads) and follows and not lost,
    f"refusals {refusals[:1]}; reads after a restart {reads}; commits went on: {bool(goes_on)},"
    f" the follower too: {bool(follows)}; {len(lost)} lost",
)
