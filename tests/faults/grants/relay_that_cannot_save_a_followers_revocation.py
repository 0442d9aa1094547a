"""A relay that cannot save a revocation has it from a follower, and tells its own source, which does not
repeat it. It must take no later commits. CONTROL=1 leaves the inodes free.
"""
from faults import own_mounts

own_mounts()
import contextlib
import itertools
import os
import time

from faults import CONTROL, Disk, put, sh
from rig import TMP, Node, finish, until
from thin_link import ThinLink

primary, disk = Node("p").init().primary("--cache-mb", 16), Disk("relay.disk", 100)
link = ThinLink(primary)
depot = Node("depot").follower(link.addr, "--source", link.addr)
relay = Node("relay", disk.root).follower(depot.addr, "--source", depot.addr)
teller = Node("teller").follower(primary.addr, "--source", primary.addr)
with open(f"{TMP}/thief.token", "wb") as file:
    file.write(primary.call("TOKEN", "ISSUE", "thief"))
thief = Node("thief")
thief.args = ["follower", "--primary", relay.addr, "--token-file", f"{TMP}/thief.token"]
thief.args += ["--source", relay.addr]
assert thief.start().reaches(put(primary, "cargo", "old"), 20)
time.sleep(2)
thief.stop()
os.mkdir(f"{disk.root}/litter")
with contextlib.suppress(OSError):
    for number in range(0) if CONTROL else itertools.count():
        open(f"{disk.root}/litter/{number}", "w").close()
link.down = True
link.drop()
assert primary.call("TOKEN", "REVOKE", "thief") == b"OK"
time.sleep(1)
teller.stop()
teller.follower(relay.addr, "--source", relay.addr)
assert until(lambda: teller.status().get("source") == relay.addr, 30)
time.sleep(2)
teller.stop()
link.down = False
version = put(primary, "secret", "made after the revocation")
assert depot.reaches(version, 60)
relay.reaches(version, 6)
print("the relay says", relay.status()["state"], relay.status()["state_reason"])
primary.kill(), depot.kill(), relay.stop()
sh("rm", "-r", f"{disk.root}/litter")
relay.start()
fed = thief.start().reaches(version, 12)
finish(not fed, f"the revoked token reads {thief.call('READ', 'secret')}")
