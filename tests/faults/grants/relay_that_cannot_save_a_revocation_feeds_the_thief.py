"""A relay that cannot save a revocation must take no later commits, or after a restart it feeds them to the
thief.

Its disk has no inodes left, so the list cannot be replaced, while its log can still grow. It is then stopped,
mended and started while the primary is out of reach. CONTROL=1 leaves the inodes free.
"""
from faults import own_mounts

own_mounts()
import contextlib
import itertools
import os
import time

from faults import CONTROL, Disk, put, sh
from pair_rig import follow
from rig import TMP, Node, finish

primary, disk = Node("p").init().primary("--cache-mb", 16), Disk("relay.disk", 100)
relay = follow(Node("relay", disk.root), primary)
with open(f"{TMP}/thief.token", "wb") as file:
    file.write(primary.call("TOKEN", "ISSUE", "thief"))
thief = Node("thief")
thief.args = ["follower", "--primary", relay.addr, "--token-file", f"{TMP}/thief.token", "--cache-mb", 16]
assert thief.start().reaches(put(primary, "cargo", "old"), 20)
time.sleep(2)
thief.stop()


def litter():
    os.mkdir(f"{disk.root}/litter")
    with contextlib.suppress(OSError):
        for number in range(0) if CONTROL else itertools.count():
            open(f"{disk.root}/litter/{number}", "w").close()


# Given room, it goes on by itself.
litter()
primary.call("TOKEN", "ISSUE", "spare")
assert primary.call("TOKEN", "REVOKE", "spare") == b"OK"
version = put(primary, "cargo", "new")
time.sleep(3)
sh("rm", "-r", f"{disk.root}/litter")
assert relay.reaches(version, 30)

litter()
assert primary.call("TOKEN", "REVOKE", "thief") == b"OK"
time.sleep(1)
version = put(primary, "secret", "made after the revocation")
relay.reaches(version, 6)
print("the relay says", relay.status()["state"], relay.status()["state_reason"])
primary.kill()
relay.stop()
sh("rm", "-r", f"{disk.root}/litter")
relay.start()
fed = thief.start().reaches(version, 12)
finish(not fed, f"the revoked token reads {thief.call('READ', 'secret')}")
