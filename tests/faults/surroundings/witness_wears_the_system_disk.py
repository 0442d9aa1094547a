"""A follower takes 20 commits of 100 bytes a second. Its data and its state directory have an ext4 disk each.

The witness is 512 bytes, so its disk, by default the system's, should get under three times the data's
writes. NODE=primary watches a primary, and RATE sets the commits a second. CONTROL=1 withholds extended
attributes, with cc.
"""
# Needs idle cores
from faults import CONTROL, own_mounts, put, sh


own_mounts()
import atexit
import os
import subprocess
import time

from rig import TMP, Client, Node, finish


def disk(name):
    os.mkdir(root := f"{TMP}/{name}")
    sh("mkfs.ext4", "-qF", "-b", 4096, "-E", "lazy_itable_init=0", f"{root}.img", "300M")
    sh("mount", "-o", "loop", f"{root}.img", root)
    atexit.register(subprocess.run, ["umount", "-l", root])
    return f"{root}/node"


def written(path):
    device = os.stat(path).st_dev
    return int(open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()[6]) * 512


# Behind a busy disk the follower would take several versions in one sync, as at a lower rate.
sh("mount", "-t", "tmpfs", "none", TMP)
if CONTROL:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{TMP}/none.so", "-xc", "-"],
        input=b"#include <errno.h>\nint fsetxattr() { errno = ENOTSUP; return -1; }",
        check=True,
    )
    os.environ["LD_PRELOAD"] = f"{TMP}/none.so"
primary, ship = Node("primary"), Node("ship")
node = primary if os.environ.get("NODE") == "primary" else ship
node.dir, node.state = disk("data"), disk("system")
primary.init().primary()
assert ship.follower(primary.addr).reaches(put(primary, "cargo", 0), 10)
time.sleep(6)
rate, client, began, count = int(os.environ.get("RATE", 20)), Client(primary.port), time.time(), 0
before = written(node.dir), written(node.state)
while (took := time.time() - began) < 15:
    count += 1
    client("COMMIT", "PUT", f"cargo/{count}", "x" * 100)
    time.sleep(max(0, began + count / rate - time.time()))
data, state = (
    (written(path) - was) / took * 86400 / 1e9 for path, was in zip((node.dir, node.state), before)
)
finish(
    state < 3 * data,
    f"at {count / took:.0f} commits/s, the state directory's disk takes {state:.1f} GB a day, "
    f"and the data's {data:.1f}",
)
