"""A primary stops cleanly, and a follower that has all its commits is promoted. The old primary is set up as
a follower, and restarted once before the new primary runs.

Nothing that it showed was abandoned, so it must go on by delta. It cannot know that, and takes one new
restore id, which it then keeps. CONTROL=1 leaves that restart out.
"""
import os
import time

from faults import CONTROL, promote, put, read
from rig import Node, finish

old = Node("old").init().primary()
heir = Node("heir").follower(old.addr)
assert heir.reaches(put(old, "cargo", 1), 20)
before = old.call("VERSION")
old.stop()
time.sleep(1)
code, said = promote(heir)
assert code == 0, said
os.remove(f"{old.dir}/primary.key")
old.follower(heir.addr)
time.sleep(2)
if not CONTROL:
    old.stop()
    old.start()
    time.sleep(2)
heir.primary()
read(heir, "cargo")
assert old.reaches(put(heir, "cargo", 2), 20)
after = old.call("VERSION")
snapshots = old.status()["snapshots_applied"]
old.stop()
assert old.start().reaches(put(heir, "cargo", 3), 20)
last = old.call("VERSION")
finish(
    snapshots == 0 and before[1] != after[1] == last[1],
    f"it read {before}, {after} and {last}, and its snapshots are {snapshots}",
)
