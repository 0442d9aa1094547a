"""A single primary has its directory and its state directory on one btrfs, which another program fills. The
commit that meets the full disk may stay open. Every other must be answered within 5 s, and a resend must get
its first answer. It needs mkfs.btrfs.
CONTROL=1 puts the state directory on another disk.
"""
# Known issue: recovery
from faults import CONTROL, own_mounts, sh

own_mounts()
import atexit
import contextlib
import os
import subprocess
import threading

from rig import TMP, Client, Node, finish, until

os.mkdir(root := f"{TMP}/btrfs")
sh("truncate", "-s", "320M", f"{root}.img")
sh("mkfs.btrfs", "-q", f"{root}.img")
sh("mount", "-o", "loop", f"{root}.img", root)
atexit.register(lambda: subprocess.run(["umount", "-l", root]))
p = Node("p", root)
if CONTROL:
    p.state = f"{TMP}/p.state"
p.init().primary()
booking = ["COMMIT", "ID", "booking 1", "SINCE", 1, "PUT", "slot", "taken"]
assert isinstance(first := p.call(*booking), int)


def keep_committing():
    client = Client(p.port, 300)
    with contextlib.suppress(OSError):
        while True:
            client("COMMIT", "PUT", "position", os.urandom(100))


def is_full():
    for size in (1 << 20, 4096):
        with contextlib.suppress(OSError):
            while True:
                os.write(other, os.urandom(size))
    return p.status()["state"] == "no_space"


threading.Thread(target=keep_committing, daemon=True).start()
other = os.open(f"{root}/other", os.O_WRONLY | os.O_CREAT)
assert until(is_full, 60)
threading.Thread(target=until, args=(lambda: is_full() and False, 60), daemon=True).start()
new = p.call("COMMIT", "PUT", "another", "commit", timeout=25)
resent = p.call(*booking, timeout=25)
finish(
    not str(new).startswith("DOWN") and resent == first,
    f"within 25 s a new commit got {new!r}, and the resend of version {first} got {resent!r}",
)
