"""Another program fills the disk of a pair's standby just before a commit of 4 MB reaches it, so that only
the primary syncs that. The site then loses power, a moment after some small commits. On a full disk reads go
on, as group/restarted_pair_whose_full_disk_lacks_a_large_commit checks after a kill.

With CONTROL=1 the power goes 3 s later, when the store's own log has been synced.
"""
import faults

faults.own_mounts()

import atexit
import os
import subprocess
import time

import rig
from pair_rig import Site

roomy, small = faults.Disk("roomy", 300), f"{rig.TMP}/small"
os.mkdir(small)
faults.sh("mount", "-t", "tmpfs", "-o", "size=64m", "none", small)
atexit.register(subprocess.run, ["umount", "-l", small])
site = Site(nodes=[rig.Node("m1", roomy.root).init(), rig.Node("m2", small)])
m1, m2 = site.members
client = rig.Client(m1.port)
large = rig.encode(
    ["COMMIT", *[word for n in range(100) for word in ("PUT", f"scan/{n}", os.urandom(40_000))]]
)
fill = f"cat /dev/zero >> {small}/filler 2> /dev/null"
time.sleep(1)

client.sock.sendall(large[:-1])
version = site.commit(m1, 5)
# A primary that has heard of the full disk would refuse it. So the disk fills while it is on its way there.
site.wiring.cut(m1, m2, one_way=True)
client.sock.sendall(large[-1:])
assert rig.until(lambda: m1.status()["group"]["synced_version"] > version, 10, 0.005)
time.sleep(3 * faults.CONTROL)
roomy.power_loss(m1)
subprocess.run(fill, shell=True)
site.wiring.heal()
m2.kill()
atexit.register(subprocess.Popen(f"while sleep 0.1; do {fill}; done", shell=True).kill)
m1.start(), m2.start()

read = faults.read(m1, "cargo/00000", 30)
site.describe()
rig.finish(isinstance(read, list), f"both members run, and the one that has room answers a read with {read}")
