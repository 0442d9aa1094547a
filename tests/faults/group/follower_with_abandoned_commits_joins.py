"""A follower that was away holds commits which a forced promotion abandoned. The new primary is made a group,
and that follower's stopped directory is started as a member, as 'From a single primary' allows. It must
report a new restore id and save the records that it abandons. CONTROL=1 starts it as a follower of the group.
"""
import os

from group_rig import Group
from rig import TMP, Node, finish

old = Node("old").init().primary()
heir, away = Node("heir").follower(old.addr), Node("away").follower(old.addr)
common = old.call("COMMIT", "PUT", "booking/1", "common")
assert heir.reaches(common, 10) and away.reaches(common, 10)
heir.stop()
last = old.call("COMMIT", "PUT", "booking/2", "only the follower that is away has this")
assert away.reaches(last, 10)
before = away.call("READ", "booking/2")
away.stop()
old.kill()
code, said = heir.tool("promote", "--key-file", f"{TMP}/primary.key", "--force", "--abandon")
assert code == 0, said

group = Group(2, founder=heir)
if os.environ.get("CONTROL"):
    away.follower(heir.addr)
else:
    group.enlist(away)
assert away.reaches(heir.call("VERSION")[0], 20), away.tail()
after = away.call("READ", "booking/2")
saved = [name for _, _, names in os.walk(f"{away.dir}/abandoned") for name in names]
print(f"before {before}\nafter  {after}\nsaved  {saved}")
finish(
    after[1] != before[1] and bool(saved),
    (
        f"booking/2 went from {before[2][0]} to {after[2][0]}, restore id {before[1]} to {after[1]}, "
        f"{len(saved)} files of abandoned records"
    ),
)
