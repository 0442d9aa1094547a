"""A node's data directory is copied while it runs, a few more commits are acknowledged, and the power fails.
The copy is put back; the state directory is left alone. A primary must not serve without those commits, nor a
follower (ROLE=follower) go back under its restore id. CONTROL=1 kills the process instead of cutting the
power.
"""
import os
import time

from faults import CONTROL, Disk, copy_out, own_mounts, put, read, sh

own_mounts()
from rig import TMP, Node, finish

follower = os.environ.get("ROLE") == "follower"
for attempt in range(1, 6):
    disk = Disk(f"disk{attempt}")
    p = Node(f"p{attempt}", TMP if follower else disk.root).init().primary()
    n = Node(f"f{attempt}", disk.root).follower(p.addr) if follower else p
    n.reaches(put(p, "k", "old"), 20)
    time.sleep(1.5)
    put_back = copy_out(n.dir)
    sh("sync", "-f", disk.root)
    for i in range(3):
        last = put(p, "k", f"new{i}")
    n.call("WAITVERSION", last, 5000)
    before = read(n, "k")
    n.kill() if CONTROL else disk.power_loss(n)
    p.kill()
    put_back()
    after = read(n.start(), "k", 4)
    print("before", before, "after", after)
    if isinstance(after, list) and after[1] == before[1] and after[0] < before[0]:
        reused = "" if follower else f", and gave version {put(p, 'k', 'other')} again"
        finish(
            False,
            f"showed {before[0]}, then {after[0]} under restore id {after[1]}{reused} (attempt {attempt})",
        )
    n.kill()
finish(True, "never served the old copy in 5 attempts")
