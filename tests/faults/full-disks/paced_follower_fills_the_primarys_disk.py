"""A primary with 100 MB of records on a disk of 180 MB overwrites them at 8 MB/s, and one follower has --pace
10s.

No follower may stop commits, and transfers never take the disk that commits need. The disk is a tmpfs in a
mount namespace of the script's own, so it needs root. CONTROL=1 leaves --pace out.
"""
import os
import sys

if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
import atexit
import subprocess
import time

from rig import TMP, Client, Err, Node, finish

disk = f"{TMP}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=180m", "disk", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
primary = Node("primary")
primary.dir = f"{disk}/primary"
primary.init().primary("--cache-mb", 64)
client = Client(primary.port, 100)


def put(batch):
    return client(
        "COMMIT", *[x for i in range(200) for x in ("PUT", f"k{batch % 500:04}{i:03}", os.urandom(1000))]
    )


for batch in range(500):
    version = put(batch)
ship = Node("ship").follower(
    primary.addr, "--cache-mb", 64, *([] if os.environ.get("CONTROL") else ["--pace", "10s"])
)
assert ship.reaches(version, 30)
time.sleep(3)

began = last = time.time()
refused, longest = [], 0
for batch in range(1600):
    time.sleep(max(0, began + batch / 40 - time.time()))
    if isinstance(reply := put(batch), Err):
        refused.append(reply.split()[0])
    else:
        longest, last = max(longest, time.time() - last), time.time()
finish(
    not refused,
    (
        f"{len(refused)} of 1600 commits were refused {sorted(set(refused))}; none passed for up to"
        f" {longest:.1f} s"
    ),
)
