"""On a full disk, the resend of a commit that was made is answered NOSPACE, which means that nothing changed.

A commit with ID and SINCE is made. Something else then fills the disk, an ext4 image of its own, and other
commits follow until the first NOSPACE and for 3 s more. The commit is then sent again, ten times in each of
three ways: alone, behind another commit, and after a restart. Each time it should get its version.
CONTROL=1 leaves the disk its room. Needs root, for the mount.
"""
import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
import atexit
import random
import subprocess
import time

from rig import NODES, TMP, Client, Err, Node, encode, finish, until

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(
    f"truncate -s 100M {disk}.img && mkfs.ext4 -q -b 4096 -m 0 {disk}.img && mount -o loop {disk}.img {disk}",
    shell=True,
    check=True,
)
atexit.register(lambda: ([n.kill() for n in NODES], subprocess.run(["umount", "-l", disk])))

p = Node("p", disk)
p.state = f"{TMP}/p.state"
c = Client(p.init().primary().port)
booking = [
    "COMMIT",
    "ID",
    "booking-1",
    "SINCE",
    c("VERSION")[0],
    "IFABSENT",
    "slot/12",
    "PUT",
    "slot/12",
    "TW-1",
]
first = c(*booking)


def other():
    return ["COMMIT", "PUT", f"other/{random.random()}", os.urandom(200)]


if not os.environ.get("CONTROL"):
    subprocess.run(
        f"cat /dev/zero > {disk}/other; sync -f {disk}; cat /dev/zero >> {disk}/other",
        shell=True,
        stderr=subprocess.DEVNULL,
    )
    assert until(lambda: isinstance(c(*other()), Err), 60, 0)
    end = time.time() + 3
    while time.time() < end:
        c(*other())


def behind_another():
    c.sock.sendall(encode(other()) + encode(booking))
    return [c.reply(), c.reply()][1]


replies = {"alone": [c(*booking) for _ in range(10)], "behind another": [behind_another() for _ in range(10)]}
p.kill()
c = Client(p.start().port)
replies["after a restart"] = [c(*booking) for _ in range(10)]
assert c("READ", "slot/12")[2] == [b"TW-1"]
wrong = {way: [r for r in got if r != first] for way, got in replies.items()}
print({r for got in wrong.values() for r in got})
finish(
    not any(wrong.values()),
    "resends of a commit that is stored, and that did not get its version: "
    + ", ".join(f"{len(got)} of 10 {way}" for way, got in wrong.items()),
)
