"""A follower without --fleet-listen has a full disk, and so asks for nothing. The primary's volume is then
rolled back block by block. Unlike a copy of files, that leaves the primary no sign of its own, so the
follower must stop it. CONTROL=1 leaves the volume as it is.
"""
from faults import own_mounts

own_mounts()
import atexit
import os
import subprocess
import time

from faults import CONTROL, Disk, put, read, sh
from rig import BIN, TMP, Node, finish, until

volume, small = Disk("volume", 400), f"{TMP}/small"
os.mkdir(small)
sh("mount", "-t", "tmpfs", "-o", "size=100m", "disk", small)
atexit.register(subprocess.run, ["umount", "-l", small])
primary = Node("primary", volume.root).init().primary()
ship = Node("ship")
own = ["--state-dir", ship.state, "--name", "ship", "--listen", f"127.0.0.1:{ship.port}"]
joining = ["--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
ship.proc = subprocess.Popen([BIN, "follower", f"{small}/ship", *own, *joining], stderr=open(ship.log, "ab"))
assert ship.reaches(put(primary, "cargo", 0), 20)
primary.stop()
sh("umount", volume.root)
sh("cp", "--sparse=always", volume.image, volume.image + ".snapshot")
sh("mount", "-o", "loop", volume.image, volume.root)
read(primary.start(), "cargo", 20)
for count in range(500):
    version = put(primary, "cargo", count)
assert ship.reaches(version, 20)

subprocess.run(f"cat /dev/zero > {small}/ballast", shell=True, stderr=subprocess.DEVNULL)
put(primary, "manifest", os.urandom(12 << 20))
time.sleep(4)
assert until(lambda: ship.status().get("state") == "no_space", 20), ship.status()

primary.kill()
if not CONTROL:
    sh("umount", volume.root)
    sh("mount", "-o", "loop", volume.image + ".snapshot", volume.root)
primary.start()
time.sleep(5)
taken = []
for count in range(100):
    taken += [reply] if isinstance(reply := primary.call("COMMIT", "PUT", "cargo", "other"), int) else []
    time.sleep(0.2)
finish(
    all(each > version for each in taken),
    f"the follower has version {version}; the primary is {primary.status()['state']}, and acknowledged"
    f" {len(taken)} commits {taken[:1] + taken[-1:]}",
)
