"""The power fails just after some commits, and the last written sector of the log then reads as noise. A
primary must not go on without acknowledged commits, nor a follower (ROLE=follower) go back under its restore
id.
CONTROL=1 leaves the sector alone.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
import glob

from rig import TMP, Node, finish

follower = os.environ.get("ROLE") == "follower"
for attempt in range(1, 6):
    disk = Disk(f"disk{attempt}")
    p = Node(f"p{attempt}", TMP if follower else disk.root).init().primary()
    n = Node(f"f{attempt}", disk.root).follower(p.addr) if follower else p
    n.reaches(put(p, "k", "old" * 400), 20)
    time.sleep(1.5)
    for i in range(3):
        last = put(p, "k", f"new{i}")
    n.call("WAITVERSION", last, 5000)
    before = read(n, "k")
    disk.power_loss(n)
    p.kill()
    if not CONTROL:
        with open(
            max(f for f in glob.glob(f"{n.dir}/log.*") if open(f, "rb").read().strip(b"\0")), "r+b"
        ) as log:
            log.seek((len(log.read().rstrip(b"\0")) - 16) // 512 * 512)
            log.write(os.urandom(512))
    after = read(n.start(), "k", 4)
    print("before", before, "after", str(after)[:100])
    if isinstance(after, list) and after[1] == before[1] and after[0] < before[0]:
        finish(False, f"showed {before[0]}, then {after[0]} under restore id {after[1]} (attempt {attempt})")
    n.kill()
finish(True, "never went back in 5 attempts")
