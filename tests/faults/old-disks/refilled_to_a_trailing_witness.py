"""A follower loses power and comes back with an empty data directory, while the primary is down and a relay
is a little behind. It must not serve an older version than before under the same restore id.
CONTROL=1 kills the process instead of cutting the power.
"""
import shutil
import time

from faults import CONTROL, Disk, own_mounts, put, read

own_mounts()
from rig import Node, finish

for attempt in range(1, 6):
    disk = Disk(f"disk{attempt}")
    p = Node(f"p{attempt}").init().primary()
    relay = Node(f"r{attempt}").follower(p.addr)
    f = Node(f"f{attempt}", disk.root).follower(f"{p.addr},{relay.addr}")
    v = put(p, "k", "old")
    assert relay.reaches(v, 20) and f.reaches(v, 20)
    time.sleep(1.5)
    relay.kill()
    f.call("WAITVERSION", put(p, "k", "new"), 5000)
    before = read(f, "k")
    f.kill() if CONTROL else disk.power_loss(f)
    p.kill()
    shutil.rmtree(f.dir)
    relay.start()
    after = read(f.start(), "k", 8)
    print("before", before, "after", after)
    if isinstance(after, list) and after[1] == before[1] and after[0] < before[0]:
        finish(False, f"showed {before[0]}, then {after[0]} under restore id {after[1]} (attempt {attempt})")
    f.kill(), relay.kill()
finish(True, "never went back in 5 attempts")
